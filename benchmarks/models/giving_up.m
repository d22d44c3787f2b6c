-- A Murphi model of one host's tally, for `rumur-run --deadlock-detection off giving_up.m`.
-- The device's host is number 0, and shares a disk with the grid process. That disk may go back to any earlier state.
-- A change is acknowledged once a quorum has its tally. It must never be made on a record that lacks an earlier one.
-- Copies, epochs and messages are left out: a witness that knows of a change stands for its holders.

const
  HOSTS: 5;
  QUORUM: 3;
  CHANGES: 3;
  GIVING_UP_ALLOWS_CHANGES: 0;  -- with 1, a change is lost

type
  witness: 1 .. HOSTS - 1;
  tally: 0 .. CHANGES;

var
  own, acknowledged: tally;
  kept: array [witness] of tally;
  has_told, is_given_up: array [witness] of boolean;
  is_lost: boolean;

function silent(): 0 .. HOSTS;
var count: 0 .. HOSTS;
begin
  count := 0;
  for w: witness do
    if !has_told[w] & !(is_given_up[w] & GIVING_UP_ALLOWS_CHANGES = 1) then count := count + 1; end;
  end;
  return count;
end;

function copies(): 0 .. HOSTS;
var count: 0 .. HOSTS;
begin
  count := 1;
  for w: witness do
    if kept[w] >= own then count := count + 1; end;
  end;
  return count;
end;

startstate
  clear own; clear acknowledged; clear kept; clear has_told; clear is_given_up; clear is_lost;
end;

ruleset found: tally do
  rule "start, on sound, old or lost data" found <= own ==>
    own := found; clear has_told; clear is_given_up;
  end;
end;

ruleset w: witness do
  rule "give up" !has_told[w] ==> is_given_up[w] := true; end;
  rule "recall" !has_told[w] ==>
    has_told[w] := true;
    if kept[w] > own then own := kept[w]; end;
  end;
  rule "witness" kept[w] < own ==> kept[w] := own; end;
end;

rule "change" own < CHANGES & silent() + 1 < QUORUM & copies() >= QUORUM ==>
  is_lost := own < acknowledged;
  own := own + 1;
end;

rule "acknowledge" own > acknowledged & silent() + 1 < QUORUM & copies() >= QUORUM ==> acknowledged := own; end;

invariant "no acknowledged change is overwritten" !is_lost;
