-- A Murphi model of a box that has had a pause in force, for `rumur-run --deadlock-detection off box_orders.m`.
-- Any of its neighbors may have missed the pause or its end, and any disk may go back at any time.
-- The box must not act before the operator has resumed that pause. journal/bugs/neighbors-talked-a-box-out-of-its-pause.md

const
  NEIGHBORS: 4;
  RECORD_NAMES_IT: 1;  -- with 0, neighbors that missed the pause end it

type
  neighbor: 1 .. NEIGHBORS;
  holding: 0 .. 2;  -- nothing, the pause, or its end

var
  own: holding;
  has, said: array [neighbor] of holding;
  has_answered: array [neighbor] of boolean;
  is_resumed, is_in_doubt: boolean;

function is_quorum(): boolean;
var agreeing: 0 .. NEIGHBORS;
begin
  agreeing := 0;
  for n: neighbor do
    if has_answered[n] & said[n] != own then return false; end;
    if has_answered[n] then agreeing := agreeing + 1; end;
  end;
  return agreeing > NEIGHBORS - agreeing;
end;

startstate
  own := 1; clear has; clear said; clear has_answered; clear is_resumed; clear is_in_doubt;
end;

ruleset n: neighbor do
  rule "give" has[n] = 0 ==> has[n] := 1; end;
  rule "resume" begin has[n] := 2; is_resumed := true; end;
  rule "its disk goes back" has[n] > 0 ==> has[n] := has[n] - 1; end;
  rule "answer" is_in_doubt ==> said[n] := has[n]; has_answered[n] := true; end;
  rule "tell" has[n] > own ==> own := has[n]; end;
  rule "be told" has[n] < own ==> has[n] := own; end;
end;

ruleset disk: holding do
  rule "start" disk <= own ==> own := disk; is_in_doubt := disk != 1; clear has_answered; clear said; end;
end;

rule "catch up" is_in_doubt & (own = 1 | (is_quorum() & (RECORD_NAMES_IT = 0 | own > 0))) ==> is_in_doubt := false; end;

invariant "it acts only after the resume" is_in_doubt | own = 1 | is_resumed;
