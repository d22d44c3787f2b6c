-- A Murphi model of one pause on hosts, for `rumur-run --deadlock-detection off host_orders.m`.
-- It has what order_quorum.m leaves out: dead hosts, inverters' marks, lost grid data, and the rule short of a quorum.
-- The first HOMES hosts have the zone's own devices. A host may take any silent one for unreachable. None is given up.
-- Only the host that is followed loses its disk, at any start. journal/decisions/start-quorum-for-orders.md

const
  HOSTS: 5;
  HOMES: 5;
  START_QUORUM: 0;  -- with 1 every start waits for a quorum, so a restart in an island never droops
  GRID_LOSES_DATA: 0;  -- with 1, a host that also loses its disk can be talked out of the pause
  WEAKER_RULE: 1;  -- with 0 it cannot, but two dead hosts then idle all after lost grid data
  OWES_ALL: 0;  -- with 1 it must also obey a pause that it never had, which only START_QUORUM keeps

type
  host: 0 .. HOSTS - 1;
  sign: enum { curve, mark, nothing };  -- what its inverters show
  doubt: enum { sure, groundless, grounded };

var
  has, heard: array [host] of boolean;
  own: host;  -- hosts' rounds do not depend on each other, so one is followed
  shown: sign;
  state: doubt;
  is_acknowledged, is_owed, has_obeyed, must_droop: boolean;

function silent(): 0 .. HOSTS;
var count: 0 .. HOSTS;
begin
  count := 0;
  for h: host do
    if h != own & !heard[h] then count := count + 1; end;
  end;
  return count;
end;

function holders(): 0 .. HOSTS;
var count: 0 .. HOSTS;
begin
  count := 0;
  for h: host do
    if has[h] then count := count + 1; end;
  end;
  return count;
end;

function has_heard_home(): boolean;
begin
  return exists h: host do h < HOMES & heard[h] end;
end;

function is_quorum(): boolean;
begin
  return silent() = 0 | (silent() < 2 & has_heard_home());
end;

function will_do(): boolean;
begin
  return WEAKER_RULE = 1 & state = groundless & (has_heard_home() | HOSTS - 1 - silent() > silent());
end;

ruleset h: host do
  startstate
    clear has; clear heard; own := h; shown := curve; state := sure;
    clear is_acknowledged; clear is_owed; clear has_obeyed; clear must_droop;
  end;
  rule "give" !has[h] ==> has[h] := true; end;
  rule "hear" h != own & !heard[h] ==> heard[h] := true; has[own] := has[own] | has[h]; end;
end;

rule "acknowledge" holders() >= 3 | (HOMES < 3 & forall h: host do h >= HOMES | has[h] end) ==>
  is_acknowledged := true;
end;

rule "obey" has[own] ==> shown := mark; has_obeyed := is_acknowledged; end;

rule "the grid process loses its data" GRID_LOSES_DATA = 1 ==> shown := nothing; end;

ruleset disk: enum { kept, old, empty } do
  rule "start" begin
    has[own] := has[own] & disk = kept;
    clear heard; is_owed := is_acknowledged; must_droop := disk = kept & shown = curve;
    if has[own] | (shown = curve & START_QUORUM = 0) then state := sure;
    elsif shown = nothing & disk != empty then state := groundless;
    else state := grounded;
    end;
  end;
end;

rule "catch up" state != sure & (has[own] | is_quorum() | will_do()) ==> state := sure; end;

invariant "it never acts under an acknowledged pause that it has obeyed" !has_obeyed | has[own] | state != sure;

invariant "nor under one that was acknowledged before its start" OWES_ALL = 0 | !is_owed | has[own] | state != sure;

invariant "on a disk that its inverters bear out it waits for nobody" !must_droop | state = sure;
