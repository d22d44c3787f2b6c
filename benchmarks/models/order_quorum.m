-- A Murphi model of one order on hosts, for `rumur-run --deadlock-detection off order_quorum.m`.
-- The first HOMES hosts have the zone's own devices. Any host may keep the order in its book.
-- Hosts restart at any time. A disk is lost only once the host that last lost one has caught up, and has the book again.
-- A host that is drained and dies as a new one takes its devices is such a lost disk.
-- The operator's count of the disks, which is one round of calls, is taken to be instant.
-- A host that starts after the order is acknowledged must have it by the time that it counts as caught up.

const
  HOSTS: 4;
  HOMES: 1;
  DISKS: 3;  -- that an acknowledgment needs. With 1, as in 0.3.0, a zone of one home loses its order
  NEEDS_A_HOME: 1;  -- with 0, an order that 0.3.0 acknowledged on two homes is missed

type
  host: 0 .. HOSTS - 1;
  answer: enum { none, lacks, holds, taken };

var
  has: array [host] of boolean;
  is_acknowledged, is_owed, is_asking, was_lost, is_missed: boolean;
  asker: host;  -- rounds do not depend on each other, so one is followed
  answers: array [host] of answer;

function is_quorum(): boolean;
var silent: 0 .. HOSTS;
begin
  silent := 0;
  for h: host do
    if h != asker & answers[h] != taken then silent := silent + 1; end;
  end;
  return silent = 0 | (silent < 2 & (NEEDS_A_HOME = 0 | exists h: host do h < HOMES & answers[h] = taken end));
end;

function counted(): 0 .. HOSTS;
var count: 0 .. HOSTS;
begin
  count := 0;
  for h: host do
    if has[h] then count := count + 1; end;
  end;
  return count;
end;

startstate
  clear has; clear is_acknowledged; clear is_owed; clear is_asking; clear was_lost;
  clear is_missed; clear asker; clear answers;
end;

ruleset h: host do
  rule "give" !is_acknowledged ==> has[h] := true; end;
  rule "compare books" !has[h] & counted() > 0 ==> has[h] := true; end;
  rule "answer" is_asking & h != asker & answers[h] != taken ==> answers[h] := has[h] ? holds : lacks; end;
  rule "hear" is_asking & (answers[h] = holds | answers[h] = lacks) ==>
    has[asker] := has[asker] | answers[h] = holds;
    answers[h] := taken;
  end;
  ruleset loses: boolean do
    rule "start" !was_lost | h = asker ==>
      has[h] := has[h] & !loses;
      was_lost := was_lost | loses;
      asker := h; is_asking := true; is_owed := is_acknowledged; clear answers;
    end;
  end;
end;

rule "acknowledge" counted() >= DISKS & (counted() >= 3 | forall h: host do h >= HOMES | has[h] end) ==>
  is_acknowledged := true;
end;

rule "catch up" is_asking & is_quorum() ==>
  is_missed := is_owed & !has[asker];
  is_asking := false; was_lost := false;
end;

invariant "a host that has caught up has every order that was acknowledged before its start" !is_missed;
