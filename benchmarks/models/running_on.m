-- A Murphi model of a host that commands on through a restart of its grid process, with no quorum, for
-- `rumur-run --deadlock-detection off running_on.m`. The host may be cut off and replaced while it runs, and the
-- process may start on a backup of any moment. The host must never command while it lacks a successor's change.
-- A start with a quorum learns of that successor: giving_up.m. A note in the machine's memory names the last save.

const
  SAVES: 5;
  NEEDS_THE_NOTE: 1;  -- with 0, a backup from when the host was cut off lets it command
  DOUBT_ERASES_THE_NOTE: 1;  -- with 0, that backup does at its second start

type
  save: 0 .. SAVES;
  data: record id: save; has_successors_epoch: boolean; end;

var
  saves: save;
  disk, backup: data;
  noted: array [save] of boolean;  -- the last save, and the one that is under way
  process: enum {with_quorum, dead, running_on, in_doubt};
  saving: enum {idle, announced, written};
  is_replaced, knows_successor, lacks_a_change: boolean;

startstate
  clear saves; clear disk; clear backup; clear noted; clear process; clear saving;
  clear is_replaced; clear knows_successor; clear lacks_a_change;
end;

rule "announce a save" process != dead & saving = idle & saves < SAVES ==>
  saves := saves + 1; saving := announced;
  if process = in_doubt & DOUBT_ERASES_THE_NOTE = 1 then clear noted; else noted[saves] := true; end;
end;
rule "write it" saving = announced ==>
  disk.id := saves; disk.has_successors_epoch := knows_successor; saving := written;
end;
rule "note that it is done" saving = written ==>
  for s: save do noted[s] := noted[s] & s = saves; end;
  saving := idle;
end;

rule "replace the host" process = with_quorum ==> is_replaced := true; knows_successor := true; end;
rule "the successor's change is saved, and acknowledged"
  process = with_quorum & saving = idle & disk.has_successors_epoch
==> lacks_a_change := true; end;

rule "back up" begin backup := disk; end;
rule "crash" begin process := dead; saving := idle; end;
rule "boot" process = dead ==> clear noted; end;
rule "restore" process = dead ==> disk := backup; end;
rule "start" process = dead ==>
  knows_successor := disk.has_successors_epoch;
  process := (NEEDS_THE_NOTE = 0 | noted[disk.id]) ? running_on : in_doubt;
  for s: save do noted[s] := noted[s] & s = disk.id; end;
end;
rule "hear a quorum" process = running_on | process = in_doubt ==>
  process := with_quorum; knows_successor := knows_successor | lacks_a_change;
end;

invariant "no acknowledged change is out of force" process = running_on & !knows_successor -> !lacks_a_change;
