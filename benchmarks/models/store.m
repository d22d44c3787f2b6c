-- A Murphi model of one item in a cell's store, for `rumur-run --deadlock-detection off store.m`.
-- Members restart at any time, and lose what they have not synced. BAD disks at a time are old or empty, until their
-- member has finished a get. The writer asks in rounds, and neither a round nor a get is atomic.
-- Members also copy the item from each other, and a member says that it has the item before it has caught up.
-- journal/decisions/store.md

const
  MEMBERS: 5;
  QUORUM: 3;
  MOST_SILENT: 1;
  BAD: 1;
  ROUNDS: 2;  -- with 1, a copy that is gone is counted
  BOOTS: 1;  -- with 0 a yes does not name the member's start, and the same happens

type
  member: scalarset(MEMBERS);
  count: 0 .. MEMBERS;
  copy: enum { none, unsynced, synced };

var
  has: array [member] of copy;
  is_bad: array [member] of boolean;
  said_yes, said_yes_before: array [member] of boolean;  -- in this round and the last, and under its present boot
  has_voted: array [member] of boolean;  -- in this round
  heard: array [member] of array [member] of boolean;  -- by a bad disk's get, since its start
  is_acknowledged: boolean;

function bad_disks(): count;
var n: count;
begin
  n := 0;
  for m: member do if is_bad[m] then n := n + 1; end; end;
  return n;
end;

function silent(asker: member): count;
var n: count;
begin
  n := 0;
  for m: member do if m != asker & !heard[asker][m] then n := n + 1; end; end;
  return n;
end;

function holders(): count;
var n: count;
begin
  n := 0;
  for m: member do if has[m] != none then n := n + 1; end; end;
  return n;
end;

function votes(): count;
var n: count;
begin
  n := 0;
  for m: member do if has_voted[m] then n := n + 1; end; end;
  return n;
end;

startstate
  for m: member do
    has[m] := none; is_bad[m] := false; said_yes[m] := false; said_yes_before[m] := false; has_voted[m] := false;
    for other: member do heard[m][other] := false; end;
  end;
  is_acknowledged := false;
end;

ruleset m: member do
  rule "it is given the item, or copies it" !is_acknowledged & has[m] = none ==> has[m] := unsynced; end;
  rule "sync" has[m] = unsynced ==> has[m] := synced; end;
  rule "answer the writer" !is_acknowledged & has[m] = synced ==>
    said_yes[m] := true;
    has_voted[m] := has_voted[m] | ROUNDS = 1 | said_yes_before[m];
  end;

  ruleset loses_disk: boolean do
    rule "restart" !loses_disk | is_bad[m] | bad_disks() < BAD ==>
      if loses_disk | has[m] = unsynced then has[m] := none; end;
      is_bad[m] := is_bad[m] | loses_disk;
      if BOOTS = 1 then said_yes[m] := false; said_yes_before[m] := false; end;
      for other: member do heard[m][other] := false; end;
    end;
  end;

  ruleset other: member do
    rule "pull" is_bad[m] & other != m & !heard[m][other] ==>
      heard[m][other] := true;
      if has[m] = none & has[other] != none then has[m] := unsynced; end;
    end;
  end;

  rule "its disk is good again" is_bad[m] & silent(m) <= MOST_SILENT & has[m] != unsynced ==>
    is_bad[m] := false;
    for other: member do heard[m][other] := false; end;
  end;
end;

rule "a round ends" !is_acknowledged ==>
  is_acknowledged := votes() >= QUORUM;
  for m: member do said_yes_before[m] := said_yes[m] & !is_acknowledged; said_yes[m] := false; has_voted[m] := false; end;
end;

invariant "the silent members cannot hide an acknowledged item" !is_acknowledged | holders() > MOST_SILENT;
