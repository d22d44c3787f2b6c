-- A Murphi model of a design that was not taken, for `rumur-run --deadlock-detection off inverter_witness.m`.
-- The box that has a majority leaves a mark of its record in a spare register. A deaf box, whose disk may be of any
-- earlier time, droops if the mark matches its disk. It must never begin to while it lacks an acknowledged change.
-- A replacement counts as a change. journal/decisions/standby-over-sunspec.md

const
  CHANGES: 6;
  MARKS: 7;  -- values that the register can hold; with CHANGES or fewer, an old disk matches
  ANSWER_AWAITS_MARK: 1;  -- with 0, as when the inverter sleeps, an old disk matches
  MARK_CAN_GO_BACK: 0;  -- with 1, as in flash that is saved late, an old disk matches
  READS_RENEW: 0;  -- with 1, as on a Fronius, its looks keep a dead replacement's command alive

type
  version: 0 .. CHANGES;
  mark: 0 .. MARKS;  -- MARKS stands for none

var
  stored, acknowledged, deaf_disk: version;
  shown, saved: mark;
  command: enum {none, renewed, orphaned};  -- of the box that has a majority
  droops_on_old_record, prolongs: boolean;

startstate begin
  stored := 0; acknowledged := 0; deaf_disk := 0; shown := MARKS; saved := MARKS;
  command := none; droops_on_old_record := false; prolongs := false;
end;

rule "a majority stores a change" stored < CHANGES ==> begin stored := stored + 1; end;
rule "mark" begin shown := stored % MARKS; end;
rule "acknowledge" ANSWER_AWAITS_MARK = 0 | shown = stored % MARKS ==> begin acknowledged := stored; end;
rule "command" begin command := renewed; end;
rule "its box dies" command = renewed ==> begin command := orphaned; end;
rule "lapse" command = orphaned ==> begin command := none; end;

rule "the inverter saves its registers" MARK_CAN_GO_BACK = 1 ==> begin saved := shown; end;
rule "the inverter restarts" begin shown := saved; command := none; end;

ruleset earlier: version do
  rule "a deaf box starts" earlier <= stored ==> begin deaf_disk := earlier; end;
end;

rule "the deaf box looks" begin
  prolongs := READS_RENEW = 1 & command = orphaned;
  droops_on_old_record := command = none & shown = deaf_disk % MARKS & deaf_disk < acknowledged;
end;

invariant "no write on an old record" !droops_on_old_record;
invariant "no command is prolonged" !prolongs;
