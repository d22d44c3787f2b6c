-- A Murphi model of one device's record through a handover, for `rumur-run --deadlock-detection off handover.m`.
-- Hosts 0 to OLD - 1 give way to hosts FIRST_NEW to HOSTS - 1. The grid process shares a disk with any one host, and
-- may restart at any time. One disk may go back to any earlier state, or be lost. No start may go on without an
-- acknowledged change. A change has three copies, and a tally on a quorum; a start that finds a higher tally than its
-- record waits for the copies. Epochs are reserved as tallies are, and left out. journal/decisions/changing-a-running-cluster.md

const
  HOSTS: 5;
  OLD: 4;
  FIRST_NEW: 1;
  CHANGES: 2;
  MOST_SILENT: 1;  -- before the tallies are covered; with 2, a change is lost
  DRAINS_EARLY: 0;  -- with 1, drained hosts come back empty before the tallies are covered, and a change is lost
  TRUSTS_NEW_TALLIES: 0;  -- with 1, a start reads as usual before they are covered, and a change is lost
  NEW: HOSTS - FIRST_NEW;
  QUORUM: (NEW / 2 + 1 < 3 ? 3 : NEW / 2 + 1);

type
  host: 0 .. HOSTS - 1;
  version: 0 .. CHANGES;
  hosts: 0 .. 31;  -- a bit for each

var
  copy, tally: array [host] of version;
  covered: array [host] of boolean;
  in_force, acknowledged: version;
  moved, running, drained, disk_failed, lost_a_change: boolean;

function has(some: hosts; h: host): boolean;
var rest: hosts;
begin
  rest := some;
  for other: host do if other < h then rest := rest / 2; end; end;
  return rest % 2 = 1;
end;

function among(some: hosts; first, last: host): 0 .. HOSTS;
var count: 0 .. HOSTS;
begin
  count := 0;
  for h: host do if first <= h & h <= last & has(some, h) then count := count + 1; end; end;
  return count;
end;

startstate begin
  for h: host do copy[h] := 0; tally[h] := 0; covered[h] := false; end;
  in_force := 0; acknowledged := 0;
  moved := false; running := true; drained := false; disk_failed := false; lost_a_change := false;
end;

rule "move" !moved ==> begin moved := true; running := false; end;
rule "the grid process dies" moved ==> begin running := false; end;

ruleset holders: hosts do
  rule "a change before the move"
    !moved & in_force < CHANGES & among(holders, 0, OLD - 1) = 3 & among(holders, 0, HOSTS - 1) = 3
  ==> begin
    in_force := in_force + 1; acknowledged := in_force;
    for h: host do if has(holders, h) then copy[h] := in_force; end; end;
  end;

  rule "a change after it"
    moved & running & in_force < CHANGES & among(holders, FIRST_NEW, HOSTS - 1) = 3 & among(holders, 0, HOSTS - 1) = 3
  ==> begin
    in_force := in_force + 1;
    for h: host do if has(holders, h) then copy[h] := in_force; end; end;
  end;
end;

function witnesses(): 0 .. HOSTS;
var count: 0 .. HOSTS;
begin
  count := 0;
  for h: host do if h >= FIRST_NEW & tally[h] >= in_force then count := count + 1; end; end;
  return count;
end;

rule "acknowledge" moved & running & witnesses() >= QUORUM ==> begin acknowledged := in_force; end;

ruleset h: host do
  rule "a tally" moved & running & h >= FIRST_NEW ==> begin tally[h] := in_force; end;
  rule "cover" moved & running & h >= FIRST_NEW & witnesses() >= QUORUM ==> begin covered[h] := true; end;

  ruleset earlier: version do
    rule "a shared disk goes back" moved & !disk_failed & earlier <= in_force ==> begin
      disk_failed := true; running := false; in_force := earlier;
      copy[h] := 0; tally[h] := 0; covered[h] := false;
    end;
  end;
end;

-- By then the new hosts have fetched their copies too.
rule "drain" moved & running & !drained & (DRAINS_EARLY = 1 | forall h: host do h < FIRST_NEW | covered[h] end) ==> begin
  drained := true;
  for h: host do
    if h < FIRST_NEW then copy[h] := 0; elsif DRAINS_EARLY = 0 & h < FIRST_NEW + 3 then copy[h] := in_force; end;
  end;
end;

ruleset told: hosts do
  rule "start" moved & !running ==>
  var newest, highest: version; is_covered: boolean;
  begin
    newest := in_force; highest := 0; is_covered := TRUSTS_NEW_TALLIES = 1;
    for h: host do
      if has(told, h) then
        if copy[h] > newest then newest := copy[h]; end;
        if tally[h] > highest then highest := tally[h]; end;
        is_covered := is_covered | covered[h];
      end;
    end;
    if is_covered then
      running := NEW - among(told, FIRST_NEW, HOSTS - 1) <= QUORUM - 2 & newest >= highest;
      if running & highest > in_force then in_force := newest; end;
    else
      running := HOSTS - among(told, 0, HOSTS - 1) <= MOST_SILENT;
      if running then in_force := newest; end;
    end;
    lost_a_change := running & in_force < acknowledged;
  end;
end;

invariant "no start lacks an acknowledged change" !lost_a_change;
