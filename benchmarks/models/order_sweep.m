-- A Murphi model of an operator who concludes that a zone has no such order, as a sweep does and a refused `resume`.
-- For `rumur-run --deadlock-detection off order_sweep.m`. Machines are asked one by one, while one disk may be lost.
-- An acknowledged order must be seen. journal/decisions/sweep-voided-unseen-orders.md

const
  MACHINES: 5;
  MOST_SILENT: 1;  -- with 2, the order is missed

type
  machine: 1 .. MACHINES;
  machines: array [machine] of boolean;

var
  has, has_answered: machines;
  is_acknowledged, was_lost, is_seen: boolean;

function counted(some: machines): 0 .. MACHINES;
var count: 0 .. MACHINES;
begin
  count := 0;
  for m: machine do
    if some[m] then count := count + 1; end;
  end;
  return count;
end;

startstate
  clear has; clear has_answered; clear is_acknowledged; clear was_lost; clear is_seen;
end;

ruleset m: machine do
  rule "give, or pass on" !is_acknowledged | counted(has) > 0 ==> has[m] := true; end;
  rule "lose a disk" !was_lost ==> has[m] := false; was_lost := true; end;
  rule "answer" is_acknowledged ==> has_answered[m] := true; is_seen := is_seen | has[m]; end;
end;

rule "acknowledge" counted(has) >= 3 | counted(has) = MACHINES ==> is_acknowledged := true; end;

invariant "enough answers show the order"
  (MACHINES - counted(has_answered) <= MOST_SILENT & MACHINES - counted(has_answered) < counted(has_answered)) -> is_seen;
