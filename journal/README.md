# Journal

Each entry is as it was written, so its names and figures are those of its commit. A new one gets a line here, in the order of file names.

## Decisions and studies

- [A kill of the grid process took back a controller's first command](a-first-command-that-went-unsaved.md)
- [A `prepare` that was killed after a handover could not be repeated](a-killed-prepare-after-a-handover.md)
- [A grid process on lost data waited a minute for a dead host](a-minute-s-wait-on-lost-data.md)
- [A record that rolls, and an audit that follows it](a-record-that-rolls.md)
- [A recovering agent's summary was "ok"](a-recovering-agent-looked-ok.md)
- [A scenario's new retirement was acknowledged and never applied](a-request-s-id-came-again.md)
- [Telling a restore from an old disk](a-restore-or-an-old-disk.md)
- [A restored first edition stayed unproven](a-restored-first-edition-stayed-unproven.md)
- [A second `prepare` dropped the warning about other limits](a-second-prepare-dropped-the-warning.md)
- [A host that started during a cut never reached its peer](a-start-during-a-cut.md)
- [A thousand hosts](a-thousand-hosts.md)
- [A tick's fixed cost, and a last try for a third](a-tick-s-fixed-cost.md)
- [A whole utility, again](a-utility-again.md)
- [A whole utility on one machine](a-utility-on-one-machine.md)
- [An added host that ran on through a restore undid changes](added-host-ran-through-a-restore.md)
- [Epochs and versions without an inverter that keeps them](agent-fencing.md)
- [Agents recover through a majority of their neighbors](agent-witnesses.md)
- [Agents on a network with broadcast](agents-broadcast.md)
- [Agents on starved cores](agents-on-starved-cores.md)
- [An empty disk outvoted a handover](an-empty-disk-outvoted-a-handover.md)
- [A test's end raced its `prepare`](an-end-that-raced-prepare.md)
- [Answering a tap at an agreed instant: tried, and not taken](appointments.md)
- [Every allowance of the two judges](audit-allowances.md)
- [Attacking the audit](audit-attack.md)
- [Excuses that passed failing runs](audit-excuses.md)
- [The audit on another core](audit-on-another-core.md)
- [Where the promises needed a reading](audit-readings.md)
- [Auditing every tick in about 2 ms](audit-speed.md)
- [Copies where the radio reaches too few hosts](backup-hosts.md)
- [Dead roofs with no curve: many guardians, and a spill that ebbs](bare-roofs.md)
- [The baseline](baseline.md)
- [Batteries keep their owners' jobs](batteries-keep-their-jobs.md)
- [Batteries that no timer protects](batteries-that-no-timer-protects.md)
- [A battery that runs out while its host stumbles](battery-edge.md)
- [A switching is felt before it is known](before-the-news.md)
- [The campaign's largest causes](campaign-causes.md)
- [Generating hard scenarios](campaign-generator.md)
- [Causes of breaches in the campaign](campaign-seeds.md)
- [Why generated feeders with own regulators break promises (open)](causes-beside-own-regulators.md)
- [The central controller of `compare`](central-bound.md)
- [Installations and changes in bulk](changes-in-bulk.md)
- [Changing a running cluster](changing-a-running-cluster.md)
- [What failed once machines shared no folder](changing-on-separate-machines.md)
- [Batteries went back to their opening charge](charge-lost-with-a-shared-disk.md)
- [What the simulated inverter does with odd commands](command-acceptance.md)
- [What was left after compiling: calls, waiting for memory, and housekeeping](compiled-calls-and-prefetching.md)
- [The tick around the rule](compiled-controllers.md)
- [How to compile a flat profile](compiled-lanes.md)
- [Compiling the plan, its merge and its frames](compiled-plan.md)
- [A power flow that is no longer the bottleneck](compiled-power-flow.md)
- [Trying to break the compiled code](compiled-second-reading.md)
- [Sensing, needs and acting as compiled lanes](compiled-sensing-and-acting.md)
- [The grid and the radio, compiled](compiled-world.md)
- [Confirmed in `run`](confirmed-in-run.md)
- [Conflicts](conflicts.md)
- [Halving control's tick](control-speed.md)
- [Corridor consensus: the successor to `schedule`](corridor-consensus.md)
- [Crews that take turns](crews.md)
- [Where an imported customer's voltage is read, and what loads a transformer](customers-and-windings.md)
- [`prepare` ended the dashboard](dashboard-ended-by-prepare.md)
- [Day in parts default](day-in-parts-default.md)
- [A day on every core](day-in-parts.md)
- [Deep conflicts: harm as a cut heals, and trades that stop short](deep-conflicts.md)
- [Drained hosts held up installations](drained-hosts-held-up-installations.md)
- [Which record is in force](durable-commit-point.md)
- [Getting copies over a lossy radio](durable-copies.md)
- [Enough neighbors, and generations of boxes](enough-neighbors.md)
- [One way to tell a zone a fact](facts.md)
- [`release --all` missed a far box](far-box-left-out-of-release.md)
- [The figures anew, after the work on storms and own regulators](figures-anew.md)
- [The final figures, on fresh seeds](final-figures.md)
- [The cost of a tick](fixed-costs.md)
- [What the checkers flagged under load](flags-of-the-load-checkers.md)
- [Controllers follow the switches](following-switches.md)
- [Fringes and gaps of a crowd](fringes-and-gaps.md)
- [A generation number settles which machine is the replacement](generations-on-the-wire.md)
- [What a restarted grid process remembers](grid-restarts.md)
- [A switching erased a spare feeder's pause](guests-erased-orders.md)
- [Hardening the schedule rule](hardening.md)
- [Judging harm, and buses that are held upstream](harm-and-held-buses.md)
- [Where the harm came from, with real hardware](harm-on-hardware.md)
- [What a hosting capacity should mean](hosting-capacity.md)
- [Timers guessed when a disk had its orders back](hosts-fetch-orders.md)
- [A hung recorder stopped control at a handover](hung-recorder-stops-a-handover.md)
- [The 8500-node feeder under `schedule`, with its own regulators, at 870f34c](ieee8500-at-870f34c.md)
- [Importing 100,000 lines](import-speed.md)
- [The independent check](independent-check.md)
- [A device that was in no table](joining-devices.md)
- [Hearing something every 2 s, cheaply](keeping-company.md)
- [News that comes late](late-news.md)
- [A lean protocol](lean-protocol.md)
- [A host of a rival edition commanded by the wrong limits](limits-of-a-rival-edition.md)
- [Live wires: switching and outages in the world and the audit](live-wires.md)
- [Local control in a zone that has given up](local-control.md)
- [The registry's mail on a shared channel](mail-on-the-channel.md)
- [Low buses that stay out in a conflict](margins-in-a-conflict.md)
- [Margins for buses without a device](margins.md)
- [When a member regulator steps](member-taps.md)
- [Which device a bus belongs to](nearest-device.md)
- [Deleting `next/` closed installations for good](next-was-deleted.md)
- [One pure step, and the layout around it](node-step.md)
- [A handover could leave a record with one copy](one-copy-after-a-handover.md)
- [One source for status, dashboard and alerts](one-source-of-sight.md)
- [One stolen box is one box](one-stolen-box.md)
- [Solving an unbalanced feeder ten times a second](opendss-power-flow.md)
- [Zones, links and regulators on the 8500-node feeder](opendss-zones.md)
- [One opt-out erased another](order-keys-collided.md)
- [Many orders stalled hosts, and a pause waited behind them](orders-stalled-hosts.md)
- [Resumes, small zones and switch versions were refused](orders-that-could-not-end.md)
- [A scenario's order came back, or never ended](orders-through-editions.md)
- [Orders to a zone](orders.md)
- [Needs that a slide outdates, the table's corners, and a rising sun](outdated-needs-and-corners.md)
- [A grid process's start still dropped outputs, and a handover waited 5 s](outputs-through-a-start.md)
- [Beside a regulator that keeps its own settings](own-regulators.md)
- [The dashboard and the report](pages.md)
- [A pause left regulators as members, or kept their changes unacknowledged](pause-left-regulators.md)
- [The pilot rig, and what an agent costs](pilot-rig.md)
- [Placing controllers for the death of a host](placement-for-deaths.md)
- [Striped against contiguous placement](placement.md)
- [Choosing the links of radios that have a range](planned-mesh.md)
- [An agent commands power only while its zone or a cut needs it](power-only-on-need.md)
- [Saying what cannot work before a run](preflight.md)
- [Reading a meter's clock](profile-clocks.md)
- [The manual, held against the promises](promises-read-again.md)
- [Restarts and stalls that are too short to notice](quick-restarts.md)
- [The radio model](radio-model.md)
- [Ratio consensus](ratio-consensus.md)
- [A controller keeps its group's ratio from 2 to 4 s into a silence (open)](ratio-kept-through-a-lapse.md)
- [A restarted host took what it read for synced](read-is-not-synced.md)
- [Driving inverters that people own](real-makes.md)
- [Learning real partitions from what was heard](real-partitions.md)
- [Real losses of power](real-power-loss.md)
- [Keeping real time](real-time.md)
- [Batteries over hours](recharge.md)
- [How the record is stored](record-layout.md)
- [A record could hold up control, or end a cluster](records-held-up-control.md)
- [Sustained changes](registry-load.md)
- [The schedule rule on a feeder with regulators](regulated-feeders.md)
- [A scenario's request hit more devices long after it was due](request-due-before-the-restart.md)
- [Knowing a repeat after many changes](request-ids.md)
- [`--reseed` was taken in an unfinished handover](reseed-in-a-handover.md)
- [A plain restart of a grid process took 11 s](restart-waited-for-the-compiler.md)
- [After a restore, a host that had been added undid changes](restores-and-added-hosts.md)
- [Who gives way: the zone, or the taps](room-from-taps.md)
- [The default rule in stages](rule-in-stages.md)
- [The rules side by side](rules-side-by-side.md)
- [Reading scenarios](scenario-reader.md)
- [Schedule consensus: from the study's rule to the default](schedule-consensus.md)
- [A second reset after a slide, and four spills traced](second-reset.md)
- [Telling a regulator its section's extremes](section-envelope.md)
- [Sections' frames on a shared channel](sections-on-the-channel.md)
- [Naming the setting that makes a feeder unholdable](settings-advice.md)
- [Settings are owed to a unit, not forgotten](settings-owed.md)
- [The shared channel](shared-channel.md)
- [A shorter manual, and the figures that left it](shorter-manual.md)
- [The speed of `simulate`](simulate-speed.md)
- [Making the simulated hardware honest](simulated-hardware.md)
- [Slack in place of cleverness](slack.md)
- [Slides that need the reserve, and dead roofs with no curve](slides-and-dead-roofs.md)
- [A slow handover logged a lost change](slow-handover-called-a-loss.md)
- [One ratio on inverters of different speeds](slow-inverters.md)
- [Spilling no more, and no longer, than is needed](spills.md)
- [A standby curve in each inverter](standby-curve.md)
- [What an inverter keeps when its box cannot command](standby-over-sunspec.md)
- [What a member regulator falls back to](standby-settings.md)
- [Survivors stand in until the curves take over](standing-in.md)
- [A start on a current disk waits for no quorum](start-quorum-for-orders.md)
- [`status --summary` said "ok" in an outage](summary-ok-in-an-outage.md)
- [The sweep voided orders that it had not seen](sweep-voided-unseen-orders.md)
- [Switching imported feeders](switching-feeders.md)
- [Tests that a busy machine could decide](tests-and-a-busy-machine.md)
- [The base of the 0.1% limit on silence](the-base-of-the-share-of-silence.md)
- [The storm at 150,000 devices](the-storm-at-scale.md)
- [The world around the controllers, once more](the-world-again.md)
- [Threads ended at their first unforeseen error](threads-that-died-unseen.md)
- [Three attempts on what a thief can still do](three-attempts-on-a-thief.md)
- [Voltages on a radial network](tree-sums.md)
- [Two processes with one number](twins-and-moves.md)
- [The audit against the independent check](two-judges.md)
- [An undeclared limit of vars that lifts within seconds](undeclared-limit-of-vars.md)
- [Whose file is it?](users-files.md)
- [`VarSetPri` was never set](var-priority.md)
- [Covering for the dead](wards.md)
- [Finding wrong records with a watermark](watermark.md)
- [What each mechanism of the rule is worth](what-each-mechanism-is-worth.md)
- [What no register tells](what-no-register-tells.md)
- [Waits and growth that stay](what-stays-of-the-waits.md)
- [What the mends of 0.3.0 cost](what-the-mends-cost.md)
- [What was kept of the refused work](what-was-kept-of-the-refused-work.md)
- [A zone spans ten hosts](wide-teams.md)
- [Wide zones](wide-zones.md)
- [The wire between processes](wire.md)
- [Why `simulate` was slower on the idle machine](without-avx-512.md)
- [Zone time](zone-time.md)
- [The summary showed each zone twice during an upgrade](zones-twice-in-an-upgrade.md)

## Bugs

- [A backup of the folder renewed a revoked host](a-backup-renewed-a-revoked-host.md)
- [A blank at the end of an installed name stopped the cluster](a-blank-in-a-name.md)
- [A cap after an outage passed for a job](a-cap-passed-for-a-job.md)
- [A copy of the folder took a silent host for revoked](a-copy-took-silence-for-a-revocation.md)
- [A `split-key` that was cut short could not be repeated](a-cut-short-split-key.md)
- [A false switch state outlasted the revocation of its box](a-false-switch-state-outlasted-its-box.md)
- [A host's death on a full disk ended a run](a-full-disk-ended-a-run.md)
- [A box that restarted on a full disk commanded nothing](a-full-disk-kept-a-box-from-commanding.md)
- [A regulator went 18 s without news of its section](a-gap-in-a-section.md)
- [A restarted grid process stayed behind one that had died](a-grid-behind-a-dead-grid.md)
- [A grid process's disk failed, and no alert fired](a-grid-disk-failed-unalerted.md)
- [A handover did not follow a host to its new address](a-handover-missed-a-moved-host.md)
- [A killed compiling worker kept a host down](a-killed-compiler-kept-a-host-down.md)
- [A killed `prepare` stranded the cluster](a-killed-prepare-stranded-the-cluster.md)
- [A clock that was set late ended a pause, and no clock revived one](a-late-clock-ended-a-pause.md)
- [A later list undid a revocation](a-later-list-undid-a-revocation.md)
- [`--timeout` counted anew for every 80 devices](a-list-ignored-its-timeout.md)
- [A lost disk forgot that the handover had taken place](a-lost-disk-forgot-the-handover.md)
- [A machine that had moved kept a certificate for its old address](a-moved-machines-certificate.md)
- [A power cut left a run's secrets in its record for good](a-power-cut-left-secrets.md)
- [A region outgrew its share of the record](a-region-outgrew-its-share.md)
- [A new reserve left full discharge in force for 2 s](a-reserve-froze-the-command.md)
- [A revocation never reached a street that was down](a-revocation-missed-a-street.md)
- [A revocation was acknowledged on two disks](a-revocation-on-two-disks.md)
- [A revoked box answered the recount of its own lie](a-revoked-box-answered-the-recount.md)
- [A rotation did not say what it left void](a-rotation-did-not-say-what-stayed-void.md)
- [A rotation renewed a revoked machine](a-rotation-renewed-a-revoked-machine.md)
- [A rotation shut out a machine that 0.2.0 had reissued](a-rotation-shut-out-an-old-replacement.md)
- [A rotation took itself for a rival](a-rotation-took-itself-for-a-rival.md)
- [Stopping a run as a service left its secrets in the record](a-service-stop-left-secrets.md)
- [A stalled host taken for a killed one](a-stalled-host-taken-for-a-killed-one.md)
- [A watcher's stand-in was refused after a restart](a-stand-in-died-at-a-restart.md)
- [A watcher's stand-in missed a reissue](a-stand-in-missed-a-reissue.md)
- [A stolen box could give a neighbor a false record](a-stolen-box-forged-a-record.md)
- [What a stolen box said of a switch could never be corrected](a-stolen-box-jammed-a-switch.md)
- [A sweep voided an order that was dated over a week back](a-sweep-voided-a-backdated-order.md)
- [In a fleet of over 8,000, a rotation that 130 missed voided no key](a-town-missed-a-rotation.md)
- [Account misses other leg](account-misses-other-leg.md)
- [A restore mixed up accounts](accounts-by-name.md)
- [A month's accounts were never written](accounts-never-written.md)
- [Monthly accounts lacked the minutes before a handover](accounts-short-after-a-handover.md)
- [An added inverter was not judged](added-inverter-not-judged.md)
- [The advised `poll_s` was too short for a GEN24 hybrid](advised-poll-too-short.md)
- [The drills of agents could fail by chance](agents-drills-by-chance.md)
- [Agents harmed the homes that they served](agents-harmed-their-homes.md)
- [An agent forgot the ids of requests](agents-lost-ids.md)
- [An acknowledged engage was undone at once](agents-probed-in-vain.md)
- [A retirement at a start was never acknowledged](agents-retired-at-start.md)
- [An agent showed what its inverter did not](agents-wrong-readings.md)
- [`validate` underrated the air beside own regulators](airtime-beside-taps.md)
- [`engage NAME --all` engaged every box](all-ignored-the-names.md)
- [A device alone between switches obeyed another section's pauses](alone-between-switches.md)
- [An added host got a void key, and the handover moved onto it](an-added-host-got-a-void-key.md)
- [A machine that missed a revocation took the token](an-old-disk-took-a-revoked-token.md)
- [An outdated copy of the folder gave false answers](an-outdated-folder-gave-false-answers.md)
- [An overtaken rotation revoked a machine](an-overtaken-rotation-revoked-a-machine.md)
- [An unrelated pilot was refused](an-unrelated-pilot-was-refused.md)
- [Another description was answered "installed"](another-description-called-installed.md)
- [A battery took another roof's sun for that of its own service](another-roofs-sun.md)
- [Answers about switches and orders that were not true](answers-about-facts.md)
- [A controller's answer depended on its batch](answers-by-batch.md)
- [A backup from while a grid process caught up lost a change](backup-from-while-it-caught-up.md)
- [Band without one pu](band-without-one-pu.md)
- [Blamed as it was enrolled](blamed-as-it-enrolled.md)
- [An empty witness confirmed a replaced box](blank-witness-unfences-twin.md)
- [A witness voted before it had caught up](blank-witness-votes.md)
- [A replaced host and its replacement both exited](both-hosts-exit.md)
- [A box and its replacement both exited](both-twins-exit.md)
- [Rolling accounts forgot purchases](bought-kwh-forgotten.md)
- [A box that was left out for a while came back unchecked](box-left-out-and-back.md)
- [Breaches after a break were dropped without a doubt](breaches-dropped-at-seams.md)
- [A box that was held up for 2 s ramped from nothing](bug-a-thawed-box-ramped-from-nothing.md)
- [A roof lost sun before it was enrolled](bug-accounts-absent-roof-derated.md)
- [A backup of the accounts could not be put back](bug-accounts-backup-stops-grid.md)
- [A new edition forgot what control had taken from a job](bug-accounts-edition-forgets-bought.md)
- [One flipped bit stopped all accounts and verdicts](bug-accounts-flipped-bit-stops-all.md)
- [An installation that was made again at another size rewrote its past](bug-accounts-installed-again-at-another-size.md)
- [SIGTERM left the last minutes out of the accounts](bug-accounts-not-written-at-sigterm.md)
- [Older findings that were put back lost sound accounts](bug-accounts-old-findings-put-back.md)
- [Another time zone booked the same time to two months](bug-accounts-time-zone-doubles.md)
- [A cap that the inverter clamped stayed for good](bug-agent-clamped-cap.md)
- [A refused probe left a timer that the inverter had lengthened](bug-agent-clamped-timer-stayed.md)
- [The standby curve was not in the inverter's volts](bug-agent-curve-in-wrong-volts.md)
- [A release lost part of the installer's curve](bug-agent-curve-not-back-whole.md)
- [Work on the curve let a cut lapse](bug-agent-curve-work-let-cuts-lapse.md)
- [A roof at its caps was said to disobey](bug-agent-cut-called-disobeyed.md)
- [A cut forced kW on a battery that no timer protects](bug-agent-cut-forced-kw.md)
- [With `WChaMax` at 0, any cut stopped the owner's discharge](bug-agent-cut-stopped-unrated-job.md)
- [A deeper cut of a battery never came into force](bug-agent-deeper-cut.md)
- [A new lease ended the cut of an inverter that is driven only for it](bug-agent-doubt-ended-cut.md)
- [A cut that was eased with no write to spare surged](bug-agent-eased-cut-surged.md)
- [A late box ended its limit, and so prolonged its vars](bug-agent-ended-half-a-command.md)
- [An enrollment was in force before its caps](bug-agent-enrolled-before-caps.md)
- [A cut's limit lifted an export limit that had shown](bug-agent-export-limit.md)
- [Handing back overwrote an installer's setting](bug-agent-hand-back-overwrote.md)
- [A battery's job stayed off after its zone had moved it](bug-agent-job-held-at-a-bound.md)
- [A GEN24 stayed past its cut all day](bug-agent-kept-limit-past-cut.md)
- [A late request to adopt a curve outlasted a release](bug-agent-late-adoption.md)
- [A cap that a second model shows in tens passed for the nameplate](bug-agent-mirrored-cap-steps.md)
- [`ECPConn` and a `WAval` of 0 were misread](bug-agent-misread-points.md)
- [A curve that a scan had missed counted as agreeing with a cut](bug-agent-missed-curve-agreed.md)
- [An agent wrote to the old addresses of a map that had moved](bug-agent-moved-map.md)
- [A replacement inherited what was vouched for or learned of the old inverter](bug-agent-nameless-replacement.md)
- [A cut that was not in force exited with 0](bug-agent-not-in-force-exited-0.md)
- [After an upgrade, the installer's curve passed for another client's](bug-agent-old-curve-note.md)
- [A silent inverter's zone was shown as ok](bug-agent-overdue-reading.md)
- [An agent took its own cap for the nameplate](bug-agent-own-cap-as-nameplate.md)
- [An enrollment after a partial retirement ended a cut](bug-agent-partial-retirement.md)
- [The probe ignored a pause and a reserve](bug-agent-probe-ignored-orders.md)
- [A replaced inverter inherited what was true of the old one](bug-agent-replacement-inherited.md)
- [A new reserve dropped a box's discharge at once](bug-agent-reserve-passed-the-ramp.md)
- [After a restart, a release overwrote an installer's limit](bug-agent-restart-forgot-left.md)
- [A retirement that put nothing back was taken for done](bug-agent-retirement-forgot-unrestored.md)
- [A retirement left timers and caps, and went on writing](bug-agent-retirement-left-settings.md)
- [A roof with model 713 got no caps](bug-agent-roof-with-713.md)
- [A release left a value that a scale factor had rounded](bug-agent-rounded-value-left.md)
- [An inverter that saves slowly was refused, or kept a trial](bug-agent-slow-settings.md)
- [Each start renewed the spare writes](bug-agent-spare-writes-renewed.md)
- [A zone answered a silent inverter's last reading for as long as `revert_s`](bug-agent-stale-reading.md)
- [A true answer of zeros was taken for a fault](bug-agent-true-zeros.md)
- [A charge rate of 0 was ignored, or stopped a discharge](bug-agent-zero-charge-rate.md)
- [A setting of 0 stopped an engaged agent](bug-agent-zero-ended-cut.md)
- [A rate of 0 was passed over, and a `WMax` of 0 blocked a release](bug-agent-zero-settings.md)
- [Zeros behind a sound head were believed](bug-agent-zeros-behind-a-head.md)
- [An ordered band was not judged beside a regulator](bug-audit-band-beside-a-regulator.md)
- [Fairness was called kept on an idle controller's word](bug-audit-fairness-on-a-controllers-word.md)
- [A falling command was called disobedient](bug-audit-falling-command-disobeys.md)
- [Lateness that never was erased a breach](bug-audit-false-lateness-erases-breach.md)
- [A silent controller's first command was called a push away](bug-audit-first-command-called-pushing-away.md)
- [A floor that was passed between two editions was forgiven](bug-audit-floor-passed-between-editions.md)
- [A rolling audit forgot who had an order](bug-audit-forgets-who-has-an-order.md)
- [Four ways for a true breach to pass](bug-audit-four-lenient-rules.md)
- [Orders since the backup of an earlier edition came again in the audit](bug-audit-orders-after-an-earlier-editions-backup.md)
- [A ramp toward neutral was called disobedience](bug-audit-ramp-called-disobedience.md)
- [A cut in an outage gave a false breach of safety](bug-audit-ramp-off-the-grid.md)
- [A record missed the orders that were given while it was not written](bug-audit-record-misses-orders.md)
- [A stop and start of all processes was called unfair](bug-audit-restart-of-all-called-unfair.md)
- [A pause that a restore had undone stood in the audit for good](bug-audit-restored-pause-stands.md)
- [SIGTERM to all processes broke the promise of voltage](bug-audit-service-stop-breaks-voltage.md)
- [A rolling audit missed a swing that took minutes](bug-audit-slow-swing-across-a-seam.md)
- [A judge could leave out what it remembers, unnoticed](bug-audit-state-left-out-at-seams.md)
- [A band that nobody had heard hid a zone's swings](bug-audit-unheard-band.md)
- [A reserve that no battery had heard excused them all](bug-audit-unheard-reserve.md)
- [Three allowances were wider than the promises, and a late kill was misjudged](bug-audit-wide-allowances.md)
- [Curves and caps that were not put back, or not as the answer said](bug-curves-and-caps-not-put-back.md)
- [A cut was acknowledged while a cap hid the output](bug-cut-acknowledged-under-a-cap.md)
- [A device could be installed where its current has no way back](bug-device-on-an-unearthed-delta.md)
- [A cluster forgot that its handover was over](bug-end-of-a-handover-forgotten.md)
- [A record's full disk raised no alert](bug-failing-record-raised-no-alert.md)
- [A first command trusted an output that had stood still](bug-first-command-between-polls.md)
- [A grid process could miss a revocation for good](bug-grid-process-never-learns-a-revocation.md)
- [Grid process 0 stopped every second if its token was missing](bug-grid-process-without-a-token.md)
- [A restart of the grid process broke fairness](bug-grid-restart-taken-for-silence.md)
- [A host whose loop hung was shown as ok](bug-hung-host-shown-ok.md)
- [A device that was installed during a transfer stayed in the lent zone](bug-installed-in-a-lent-zone.md)
- [A killed `prepare --agents` drew no roster when it was repeated](bug-killed-prepare-drew-no-roster.md)
- [A killed `prepare --agents` lost a box's edits](bug-killed-prepare-lost-box-file.md)
- [A cluster that was stopped for good left its last minutes out of the accounts](bug-last-minutes-never-booked.md)
- [A mark that no order gave any more idled a zone beside two dead hosts](bug-marks-idled-a-zone-beside-dead-hosts.md)
- [A moved device on a lost disk dropped its pause](bug-moved-device-dropped-its-pause.md)
- [A device that had never been enrolled passed for a paused one](bug-never-enrolled-passed-for-paused.md)
- [A device stayed paused after a move or an upgrade](bug-orders-kept-after-a-move-or-an-upgrade.md)
- [An order was not obeyed after a thaw or a quick restart](bug-orders-not-obeyed-after-a-thaw-or-restart.md)
- [A clock that stepped ahead could remove a piece while it was written](bug-record-clock-step-removes-draft.md)
- [A release had parts of two curves adopted, and was slow to say why it waited](bug-release-adopted-parts-of-two-curves.md)
- [A replay left out the bus of an installed device](bug-replay-leaves-out-new-customers.md)
- [`report` refused a shelf of one grid process among several](bug-report-refused-a-shelf.md)
- [What a restore took back was called a breach](bug-restore-called-a-breach.md)
- [A returning grid process cut a timed pause short](bug-returning-grid-cut-a-timed-pause.md)
- [A second grid process could not fetch the orders that its record lacked](bug-second-grid-process-fetched-no-orders.md)
- [SIGTERM after `prepare` booked no accounts](bug-sigterm-after-prepare-booked-nothing.md)
- [The standing page dated its readings by the end of a slow round](bug-slow-round-shown-live.md)
- [A silent roof spilled its sun for a pause that was over](bug-spill-for-an-ended-pause.md)
- [Tests that a busy machine excused, so that CI checked nothing](bug-tests-that-ci-excused.md)
- [A new record took its time from an edition that a restore had dropped](bug-time-from-a-dropped-edition.md)
- [An order that nobody could give was called disobeyed](bug-ungiven-order-called-disobeyed.md)
- [A busy device stopped acknowledging](busy-device-stuck-at-version-999.md)
- ["Busy" was taken for "has no nameplate"](busy-hides-nameplate.md)
- [What the campaign still breaks, by cause (open)](campaign-by-cause.md)
- [A campaign on feeders said "99%, 1 s left" from its start](campaign-stuck-at-99.md)
- [A capacitor's control read a current that did not flow](capacitor-read-old-admittance.md)
- [The yardstick took polled power for true](central-took-polled-power.md)
- [The chart of messages peaked below the worst second](chart-misses-worst-second.md)
- [Clipping counted as curtailed](clipping-counted-as-curtailed.md)
- [A cloud passed for an obeyed limit](cloud-in-the-probe.md)
- [A colon in a folder's name crashed every run](colon-in-a-folder.md)
- [A column with its unit in brackets was dropped in silence](columns-dropped-in-silence.md)
- [A kept command took batteries past their floors](commands-under-new-limits.md)
- [A comparison in parts](compare-in-parts.md)
- [`compare` judged a spell that the end had cut short](compare-with-a-late-step.md)
- [The wrong file was read after Compile](compile-changes-folder.md)
- [The record showed a later version at the tick of an acknowledgment](completed-change-dated-too-early.md)
- [A conflict 0.009 pu from the best dispatch](conflict-0.009-from-best.md)
- [A split outlasts its conflict](conflict-ends.md)
- [A conflict that was over excused a whole ramp](conflict-excuses-a-whole-ramp.md)
- [An inverter that refused every write kept each change waiting](control-switched-off.md)
- [Copies on another grid process's hosts were never asked for](copies-beside-another-grid.md)
- [An agent's crash passed for a fence](crash-taken-for-a-fence.md)
- [A crash at a host's first start kept it from ever starting](crash-while-the-store-is-made.md)
- [Commands went on sending after Ctrl-C](ctrl-c-kept-sending.md)
- [A slow ramp kept its standby curve in a pause](curve-outlasted-pause.md)
- [Standby curves took a tenth of the sun for nobody](curve-took-the-sun.md)
- [Customers beside the IEEE 8500's substation stayed high for good (eased, and open)](customers-beside-the-substation.md)
- [A cut with its epoch's last version was acknowledged early](cut-at-the-end-of-an-epoch.md)
- [An agent called a cut "in force" while its inverter read past it](cut-called-in-force.md)
- [A cut that was never written](cut-not-below-commissioned.md)
- [A host that had been cut off confirmed a backup, and its successor's changes were lost](cut-off-host-confirms-a-backup.md)
- [Damaged findings wiped sound accounts](damaged-findings-wiped-accounts.md)
- [A damaged records.sqlite](damaged-store.md)
- [The dashboard froze under a bulk change, and missed what operators did](dashboard-froze-under-changes.md)
- [The dashboard showed a false breach after a request, and wrong voltages after an installation](dashboard-misses-requests.md)
- [One folder for a grid process's data and its record lost installations at an upgrade](data-and-record-in-one-folder.md)
- [A day's kvar followed its kW](day-kvar-follow-kw.md)
- [A shape in kW was cut at 20 times the load](day-shape-cut-at-20.md)
- [A memory-mapped shape was read as stray memory](day-shape-memory-mapped.md)
- [A load took the shape of its neighbor](day-shape-shared-bus.md)
- [A source's shape was left out](day-shape-source.md)
- [`day/` smoothed a shape of steps, and exempted loads from a year's multiplier](day-shapes-in-steps.md)
- [After a power cut, a few dead hosts held up all the others](dead-holders-after-a-power-cut.md)
- [A dead host's retired roofs fed the grid after the grid process lost its data](dead-hosts-roofs-run-by-the-table.md)
- [Deadlines ran on through a hole in the record](deadlines-through-a-hole.md)
- [A deep cut made its zone inject at high voltage](deep-cut.md)
- [Hosts with `--direct` overheard nothing on a shared channel](direct-hosts-overheard-nothing.md)
- [`OutWRte` counted from the charge rate](discharge-rate-base.md)
- [A sound host waited for two dead ones after a plain power cut](doubted-after-a-plain-power-cut.md)
- [A host called itself drained while the others had yet to fetch from it](drained-said-too-early.md)
- [A draining battery was said to oscillate](draining-called-a-swing.md)
- [A dip in the plan, and then a crash](drift-into-the-reserve.md)
- [A drift outruns the plan](drift-outruns-the-plan.md)
- [Driven while not enrolled](driven-while-not-enrolled.md)
- [A dropped proposal outranked an acknowledged change](dropped-proposals-outrank-a-change.md)
- [A dropped `reseed` stayed the newest copy](dropped-reseed-stays-newest.md)
- [The audit saw no change across a break in the record](durability-across-a-break.md)
- [A map of the last release killed every host](earlier-maps-killed-hosts.md)
- [The earlier of two boxes won the radio, and the later one exited](earlier-twin-won-the-radio.md)
- [A trim freed a GEN24 from its cut](edges-for-a-trim.md)
- [An edition has an id, and knows those of its ancestors](editions-have-ancestors.md)
- [A cluster's end lost its changes](ended-cluster-lost-its-changes.md)
- [`enroll --csv` dropped a new device's limits](enroll-drops-limits.md)
- [An epoch was granted twice](epoch-used-before-it-was-saved.md)
- [The list of events was not what happened](events-not-as-they-happened.md)
- [Two excuses had no end, and one was missing](excuses-without-end.md)
- [Exit 2, "nothing was sent", after the change was in force](exit-2-after-the-change.md)
- [Fallback, by two judges](fallback-by-two-judges.md)
- [A silent device that follows its neighbors](fallback-follows-neighbors.md)
- [Fallback hunts in ripple](fallback-hunts-in-ripple.md)
- [Fallback's 20 s began again too often, and too seldom](fallback-settles-anew.md)
- [The fallback took a tenth of the sun for nobody](fallback-took-the-sun.md)
- [Fallback unjudged if mute](fallback-unjudged-if-mute.md)
- [False breach after grid kill](false-breach-after-grid-kill.md)
- [False charge breach](false-charge-breach.md)
- [False not held for early request](false-not-held-for-early-request.md)
- [A false reading in an idle group](false-reading-in-an-idle-group.md)
- [Closed switches were found open](false-switch-findings.md)
- [Far loss taken as reference](far-loss-taken-as-reference.md)
- [An import kept the faults that a fault study takes away](faults-after-a-fault-study.md)
- [A finer scale factor cost a device its command](finer-scale-factor-drops-the-command.md)
- [New firmware kept an agent's timers](firmware-update-strands-timers.md)
- [A pilot on overloaded cores broke the ramp and the rating](first-command-after-a-stall.md)
- [A first command ramped from an old reading](first-command-from-an-old-reading.md)
- [Forced both ways](forced-both-ways.md)
- [Forced moves that were called oscillation](forced-moves-not-seen.md)
- [A proposal from a forgotten run undid an acknowledged change](forgotten-proposal-comes-into-force.md)
- [Three boxes of four did not come back from a power cut](four-boxes-one-dead.md)
- [Four spills that were wrongly asked for, or dropped](four-wrong-spills.md)
- [A frozen controller kept a band that had ended](frozen-band.md)
- [Two customers came back late while a host was frozen](frozen-host-late-on-the-8500.md)
- [A start on a full disk hid the records](full-disk-at-start-hides-records.md)
- [A full record mixed up installations after a restore](full-record-after-a-restore.md)
- [A full disk under the record ended all control](full-record-disk-ends-control.md)
- [A guess of a pause waited for hosts that were gone](given-up-hosts-kept-a-host-neutral.md)
- [Holders that were given up a second time lost a cut for good](given-up-twice.md)
- [`--give-up` dropped acknowledged changes and installations for good](giving-up-drops-changes.md)
- [The grid process that was ahead commanded nothing after a power cut](grid-ahead-sleeps.md)
- [A grid process on lost or old data started over](grid-disk-lost.md)
- [An island was called dead](grid-forming-island.md)
- [Two records lost after a grid process went back under load](grid-lost-busy.md)
- [A restart deleted the installations](grid-restart-deletes-installations.md)
- [A long run's report lost its early islands](groups-thinned-out.md)
- [A thinner guard left dead roofs high for longer](guard-for-a-dead-ward.md)
- [In a handover, two new hosts told each other that there was no pause](handover-hid-a-pause.md)
- [Harm at the limit](harm-at-the-limit.md)
- [Harm by standby curves and drained jobs was unseen](harm-unseen.md)
- [A harmless bias still excuses](harmless-bias-still-excuses.md)
- [A held answer outlasted what it said](held-answer-outlasts-a-freeze.md)
- [Reserve on a held bus, among many groups](held-bus-among-many-groups.md)
- [One opt-out made a zone spill all of its sun](help-that-is-not-given.md)
- [A holder vouched for other content](holder-checks-content.md)
- [A hole at the end of a month or run was unseen](hole-at-the-end.md)
- [A battery saw one phase of its home](home-of-one-phase.md)
- [A host that missed an upgrade loses its changes with the grid process's data](host-that-missed-the-upgrade.md)
- [Hosting called the largest size that it tried the most](hosting-no-limit-met.md)
- [Hosting called an overload within every limit](hosting-overload-called-within.md)
- [`hosting` let a ramp run on past the scenario's end](hosting-ramp-past-the-end.md)
- [Hosting capacity with the advised settings fell (traced, and open)](hosting-with-advised-settings.md)
- [A feeder with no customer took 571,974 kW](hosting-without-customers.md)
- [Hosts ignored a restarted grid process](hosts-ignore-restarted-grid.md)
- [Hosts that had missed a pause commanded while its holders were down](hosts-that-missed-a-pause.md)
- [Sound hosts waited for dead ones after a mere restart of the grid process](hosts-wait-for-dead-holders.md)
- [A battery on a dead bus was commanded](hurried-off-the-grid.md)
- [An inverter that was swapped behind a gateway was driven on](identity-behind-a-gateway.md)
- [A bad read of an inverter's identity](identity-in-part.md)
- [An agent with no command in force answered 503 for ever](idle-agent-never-acknowledges.md)
- [A battery that gave nothing passed, because a roof pulled the next phase](idle-beside-a-pulling-roof.md)
- [An idle wire blocked every outage above it](idle-wire-never-died.md)
- [The IEEE 8500's noon beside own regulators (open)](ieee-8500-at-noon.md)
- [On a channel, members pulled the IEEE 34 to 0.93 pu](ieee34-harm-on-the-channel.md)
- [The IEEE 34 spends reserve on a held bus at noon](ieee34-reserve-in-vain.md)
- [A feeder's file could overwrite files and load a library](import-runs-export.md)
- [A breach of fairness gave an impossible median](impossible-median.md)
- [The independent judge's own errors](independent-judge-errors.md)
- [A frozen box's write outlasted a release](inflight-write-after-release.md)
- [An installation changed the regulators' standby settings](installation-changes-standby.md)
- [A handover erased an acknowledged installation](installation-lost-at-a-handover.md)
- [An installed device followed a neighbor across a switch](installed-across-a-switch.md)
- [An installed battery passed its floor](installed-battery-passes-floor.md)
- [Installed devices were slow to return](installed-devices-slow-to-return.md)
- [Installed roofs made a zone spill](installed-devices-spill-in-vain.md)
- [An island was refused with a false reason](island-called-dead.md)
- [Islands excused each other's spills](islands-excuse-each-other.md)
- [Jitter passes as fair](jitter-passes-as-fair.md)
- [A restarted battery took its own command for its job](job-mistaken-after-a-restart.md)
- [A restart beside a job near its rating waited 14 s](job-near-its-rating.md)
- [Batteries with jobs were falsely blamed](jobs-called-breaches.md)
- [An installed device got the id of another](join-id-collides.md)
- [The two judges differ on a drained zone](judges-differ-on-a-drained-zone.md)
- [The seconds after a jump, and during a slide](jumps-and-slides.md)
- [Keys that counted were called revoked](keys-called-revoked.md)
- [A change of keys stalled a handover](keys-in-a-handover.md)
- [A command that was killed showed no id](killed-command-shows-no-id.md)
- [A killed `prepare` left a folder without its settings](killed-prepare-empties-folder.md)
- [Kvar gain has no capacity](kvar-gain-has-no-capacity.md)
- [An inverter with a gain over 1 passed its rating](kvar-gain-over-one.md)
- [A late answer was called prompt](late-answer-called-prompt.md)
- [A late box beside a Fronius](late-fronius.md)
- [A replaced box ended its replacement's command](late-release-to-a-twin.md)
- [A device that ramped into its retirement was said to oscillate](late-request-in-a-silence.md)
- [The kernel resent a write that had timed out](late-write-after-outage.md)
- [New tables took a reserve or a band off the devices that they moved](leavers-lose-reserve.md)
- [Lending a job's charge can leave a later peak worse (open)](lent-charge.md)
- [A device let go of an unmetered bus as a silence ended](let-go-as-a-silence-ended.md)
- [A battery could hold back unseen after its job had moved](limit-beside-a-moved-job.md)
- [Limits that were not read](limits-that-were-not-read.md)
- [A link to a folder led writes out of a folder from somebody else](links-to-folders.md)
- [A link named `.fairvolt-files` was written through](list-is-a-link.md)
- [`status --all` left out an installed device, and exited with 0](list-omits-installed.md)
- [The live audit missed real cuts](live-audit-missed-cuts.md)
- [A load's jump was called a collapse](load-jump-called-collapse.md)
- [Loads that drew other than their script says](loads-not-as-written.md)
- [With one host, an upgrade on lost grid data lost the changes of installed devices](lone-host-hides-its-installed-devices.md)
- [One sensor at 0 pu took its zone to its limit](lone-sensor-at-zero.md)
- [Lost pages of ids came back too slowly](lost-pages.md)
- [`make test` failed in a fresh clone](make-test-without-extras.md)
- [A zone near its source spilled all of its sun for nobody](margins-by-measured-output.md)
- [A mark did not say which reserve it was of](marks-did-not-say-which-reserve.md)
- [Buses left out of band beside member regulators](members-leave-a-bus-out.md)
- [Hosts grew with every change](memory-under-changes.md)
- [A mesh on one phase went unseen](mesh-on-one-phase.md)
- [A meter's offset passed for a gain](meter-offset-teaches-a-gain.md)
- [A corrected `meter_var_sign` left the vars reversed](meter-sign-corrected-late.md)
- [Inputs that were read without a word, and wrongly](misread-inputs.md)
- [A month passed although a grid process was dead for all of it](month-without-a-region.md)
- [An installation came back under a name that was given out since](name-comes-back-from-a-late-host.md)
- [Erasing a neighborhood's disks lost its records](neighborhood-erased.md)
- [Most neighbors could talk a box out of its pause](neighbors-talked-a-box-out-of-its-pause.md)
- [Changes in force were never acknowledged](never-acknowledged.md)
- [New group outlasts excuse](new-group-outlasts-excuse.md)
- [A new machine compiled only once its handover had begun](new-host-compiled-in-handover.md)
- [New hosts vouched to each other that there was no pause](new-hosts-vouched-for-each-other.md)
- [A new inverter where there is no load](new-inverter-where-no-load-is.md)
- [A battery pushed the next phase out once the roof beside it was raised or opted out](next-phase-and-a-changed-roof.md)
- [A hold for the next phase was excused where it spared nobody](next-phase-excuses-too-much.md)
- [A battery pushed the next phase out once that phase's roof was retired](next-phase-loses-its-roof.md)
- [Under a rule with no frames, some controllers never got a pause](no-frames-no-pause.md)
- [A battery that lent no kW gave no vars for ten minutes after an outage](no-vars-after-an-outage.md)
- [Preparing again dropped a corrected nominal voltage](nominal-voltage-kept-for-an-edit.md)
- [Unlike devices are "not at their limit", or unfair (open)](not-at-limit-among-unlike-devices.md)
- [Obeyed orders were called breaches](obeyed-orders-called-breaches.md)
- [Zones were "ok" beside a dead host](ok-with-a-dead-host.md)
- [A cut was acknowledged on copies that old disks had lost during its ramp](old-disks-during-a-ramp.md)
- [Old disks in turn lost a change](old-disks-in-turn.md)
- [An old folder engaged again](old-folder-engages-again.md)
- [If over 140 machines missed a rotation, all old keys stayed good](old-keys-outlasted-a-rotation.md)
- [An old release was obeyed again in an island](old-release-in-an-island.md)
- [One dead grid process made the whole record unreadable](one-dead-grid-spoils-the-record.md)
- [One device one disk](one-device-one-disk.md)
- [A later guard undid an earlier one](one-intersection-of-limits.md)
- [Two grid processes gave out one name](one-name-on-two-grids.md)
- [Breaches that random runs found, and that are still open](open-breaches.md)
- [An open load injected whatever memory held](open-loads-inject-stray-memory.md)
- [Anybody could read a home's metrics, and scripts handed their token on](open-metrics.md)
- [Open breaches on imported feeders](open-on-feeders.md)
- [Open switches and capacitors closed at import](open-switch-closes.md)
- [A crash of OpenDSS ended the command without a word](opendss-crash-ends-the-command.md)
- [A silent zone dropped an opted-out home](opted-out-home-in-silence.md)
- [An opted-out device reckoned with a push that it did not give](opted-out-push.md)
- [Nothing outside a disk showed which orders it had held](order-marks.md)
- [New tables dropped pauses and switch states](orders-through-new-tables.md)
- [Ordinary scripts were refused](ordinary-scripts-refused.md)
- [A spill outlasted the section that needed it](orphaned-spill.md)
- [An overloaded box kept its command alive, and passed the ramp](overloaded-boxes.md)
- [One's own kernel ran stale code](own-kernel-stale.md)
- [A scenario of one's own lost the feeder's source voltage](own-scenario-loses-source.md)
- [A rule's own silence excused it](own-silence-excuses-voltage.md)
- [A test of own taps hid two breaches](own-taps-test-hides-breaches.md)
- [The pages left out a battery's floor and job](pages-misdrew-batteries.md)
- [The pages misdrew outages and transfers](pages-misdrew-switching.md)
- [Small untruths on the pages](pages-small-untruths.md)
- [A partitioned `devices.parquet` was refused](partitioned-table-refused.md)
- [A scenario's past events were played again](past-events-were-played-again.md)
- [An acknowledged pause or reserve lapsed](pause-lapses.md)
- [Pauses excused too much](pauses-that-excused-too-much.md)
- [One name stopped every process](peer-name-stops-host.md)
- [The pilot's cases stalled each other](pilot-cases-stall-each-other.md)
- [The pilot lost its ports while it waited](pilot-ports-taken.md)
- [A pilot that stalled broke the ramp, and left sound inverters unengaged](pilot-stalls.md)
- [Four pinned breaches grew (one mended, three open)](pins-that-grew.md)
- [Polled output credit](polled-output-credit.md)
- [A monitor's reads drained a battery beside a running box](poller-drains-battery.md)
- [A port was taken between `prepare` and a start](port-taken-before-start.md)
- [Preparing again could replace all of a box's witnesses](prepare-again-changes-witnesses.md)
- [Preparing again missed a changed rating, and dropped a revert time and the rule](prepare-again-drops-settings.md)
- [Preparing into another folder still began a new cluster](prepare-again-elsewhere.md)
- [The probe passed a cut, and a battery's ceiling](probe-past-its-bounds.md)
- [A profile that ended at midday was held in silence](profile-ends-at-midday.md)
- [A span of time was read as a time zone](profile-interval-read-as-zone.md)
- [A column `programme` was ignored](programme-ignored.md)
- [Provoked taps as shocks](provoked-taps-as-shocks.md)
- [The public feeders with their own regulators](public-feeders-with-own-taps.md)
- [Purchases were invented after an outage](purchases-after-an-outage.md)
- [The orders' quorum was not asked, or waited in vain](quorum-waited-needlessly.md)
- [A valid raise was refused at a start](raise-refused-at-start.md)
- [A raised battery threw its own bus across the band](raised-device-overshoots.md)
- [A raised roof doubted its own meter](raised-roof-doubted.md)
- [A restarted roof's first command passed its ramp](ramp-after-restart.md)
- [A restarted battery passed its ramp beside a moving job](ramp-beside-a-moving-job.md)
- [Pages showed a false ratio while inverters re-entered](ratio-shown-during-reentry.md)
- [Two wrong reports of a controller](ratio-total-wrong-after-retire.md)
- [A read error was sealed as a hole](read-error-sealed-as-a-hole.md)
- [One read error kept a host or grid process down for good](read-error-taken-for-bad-input.md)
- [A reading past a cut counted as inside it](reading-past-a-cut.md)
- [Tests of real processes needed an idle machine](real-time-on-a-busy-machine.md)
- [A power cut disengaged a whole street](reboot-lost-engagements.md)
- [Recharging widened the extremes](recharge-widens-extremes.md)
- [A record replaced a prepared cluster's scenario](record-in-a-clusters-folder.md)
- [A box that had just started took recorded frames](recorded-frames-after-a-start.md)
- [A recovering host made the grid process drop a change](recovering-host-closes-its-change.md)
- [Redirects named a moved host's old address](redirect-to-a-moved-host.md)
- [A bus's name could still load a library or write a file](reduce-pastes-bus-names.md)
- [Re-entry excused everything](reentry-excused-everything.md)
- [The reflex let silent zones' customers out again](reflex-in-silence.md)
- [A refused request made the audit call durability broken](refusal-gives-a-false-breach.md)
- [A change that was made was called refused](refused-but-applied.md)
- [A refused installation was accepted when it was repeated](refused-by-an-unstored-installation.md)
- [A refused `engage` came back](refused-engage-comes-back.md)
- [A regulator fed from behind](regulator-fed-from-behind.md)
- [A regulator with a space in its name did nothing](regulator-name-with-space.md)
- [Relays were left out of the audit's mesh](relays-left-out.md)
- [A release switched off an installer's limit](release-ends-installers-limit.md)
- [A release fought another client for ever](release-fights-another-client.md)
- [A release never ended if a value was refused](release-stuck-on-a-refused-value.md)
- [A released box kept its own command alive](released-box-kept-a-command-alive.md)
- [A reordered datagram was a breach of durability](reordered-report.md)
- [A repeated `engage` disengaged a box](repeated-engage-disengaged.md)
- [`replace` of `neighbors` did nothing, and NumPy's numbers crashed a run](replace-had-no-effect.md)
- [A replaced box came back beside one bad disk](replaced-box-beside-one-bad-disk.md)
- [A replaced box kept ending its replacement's cut](replaced-box-ended-a-cut.md)
- [A replaced host was believed by a grid process that had lost its data](replaced-host-believed.md)
- [Overrides that a program replaced were recorded, but not applied](replaced-overrides-ignored.md)
- [`replay` rejected a right record after an operator had raised a rating](replay-after-a-raise.md)
- [Replay opened a tie at both ends](replay-opened-both-ends.md)
- [Replay disagreed where one load's phases had different multipliers](replay-splits-loads.md)
- [A run that went on kept the report of its interrupted half](report-of-an-interrupted-half.md)
- [After a reseed, old requests took effect again](reseed-takes-old-requests-again.md)
- [A reseed undid a record that others held](reseed-undoes-findable-record.md)
- [A restart amid reversals spilled sun](restart-amid-reversals.md)
- [A controller that restarted in a silence began its fallback anew](restart-in-a-silence.md)
- [A restart crashed a run with members](restart-with-no-section.md)
- [A restarted grid process was of no use for a third of its downtime](restarted-grid-replays.md)
- [A fleet that kept restarting was excused for idling](restarts-excuse-idling.md)
- [A study went on with the results of other options](resume-after-new-options.md)
- [Resume after rule edit](resume-after-rule-edit.md)
- [Going on after an edit to a rule's table](resume-after-table-edit.md)
- [Resume with missing pieces](resume-with-missing-pieces.md)
- [A retirement was in force while the probe commanded](retire-during-probe.md)
- [A pause warned of retired devices' curves](retired-device-named-in-a-pause.md)
- [Nobody holds a far end whose devices are all retired (open)](retired-far-end.md)
- [A retirement waited for a tripped roof](retirement-beside-a-tripped-roof.md)
- [A battery that returned from a trip passed its edge](returning-battery-passes-edge.md)
- [A quick reversal taught a false gain](reversal-teaches-a-gain.md)
- [Reversals never due](reversals-never-due.md)
- [A battery with the right lag tapered early after a restart](right-lag-tapers-early.md)
- [Hunting no larger than the ripple](ripple-hides-hunting.md)
- [Disks replaced in turn, while devices are being changed](rolling-disks-under-changes.md)
- [Disks that were replaced in turn lost a cut](rolling-disks.md)
- [A torn line or a small disk ended a rolling record's accounts](rolling-record-and-bad-disks.md)
- [Roofs gave 0 W in full sun, after a dawn or an outage during a spill](roofs-stayed-dark.md)
- [Customers stayed high beside a row of dead roofs](rows-of-dead-roofs.md)
- [`run` deleted a backup that was made while the run before it went on](run-deletes-a-backup.md)
- [A `Run` mixed two runs](run-mixes-two-records.md)
- [Another request under a used id was acknowledged](same-id-other-request.md)
- [A scale factor that changes between the read and the write](scale-factor-between-read-and-write.md)
- [One flipped bit in a ledger's format stopped its host for good](seal-without-its-format.md)
- [A second start that reached one host of five ended the healthy grid process](second-start-ends-a-healthy-grid.md)
- [A storm of section frames](section-frames-storm.md)
- [An agent that had lost every copy said nothing](seen-version-shows-loss.md)
- [Sensor bias excuses voltage](sensor-bias-excuses-voltage.md)
- [A shadow during a spill lowered a roof's guess at the sun for good](shadow-lowers-the-guess.md)
- [Load shapes were thinned or dropped](shapes-thinned-or-dropped.md)
- [A shared disk from a moment ago lost a change](shared-disk-from-a-moment-ago.md)
- [A shelved full record had no accounts](shelved-full-record.md)
- [Quick drifts and shocks beside member regulators](shocks-beside-members.md)
- [An order was refused when it should have been tried again](silence-taken-for-a-refusal.md)
- [Silent roofs that lurch](silent-lurches.md)
- [Spills in a silent zone](silent-spills.md)
- [Slow ramp called oscillation](slow-ramp-called-oscillation.md)
- [A restarted controller retreated slower than its ramp](slow-retreat-after-restart.md)
- [A roof that is much slower than recorded passed its ramp after a restart](slow-roof-passes-ramp.md)
- [A restarted agent was slow to drive again](slow-to-drive-again.md)
- [A small island falls back too often](small-island-falls-back.md)
- [A battery's small share never began](small-share-never-began.md)
- [Taps that were locked after a solution went back to neutral](solve-then-lock-taps.md)
- [Scripts that are solved by admittances imported wrongly](solved-by-admittances.md)
- [Sorting an import's buses changed its zones](sorted-buses-parted-zones.md)
- [Source bus no right answer](source-bus-no-right-answer.md)
- [A spill outlasts the roofs that needed it (open)](spill-after-cuts.md)
- [An agent's spill begins late in weak sun](spill-late-in-weak-sun.md)
- [Spilling for a bus near a source](spill-near-a-source.md)
- [A spill outlasts its need](spill-outlasts-its-need.md)
- [A spill that has been taken back travels on through a very wide zone (open)](spill-that-travels.md)
- [Spilling first at full load, and at night](spilling-first-at-full-load.md)
- [Needless spills beside own taps, and a spill that was withdrawn too soon](spills-beside-own-taps.md)
- [Spills ring with real meters](spills-ring-with-real-meters.md)
- [Spills that only just ended](spills-that-only-just-ended.md)
- [A host that had long been down vouched for an old shared disk](stale-host-vouches-for-shared-disk.md)
- [A percentage of a setting that had changed](stale-percent-base.md)
- [A stale reading convicted a sound inverter](stale-reading-convicts.md)
- [A seal outlived what it vouched for](stale-seal.md)
- [`report` said "kept" where `check` said broken](stale-verdict-after-copy.md)
- [An inverter that had stopped for 12 s was asked for no vars for 10 minutes](standby-called-disobedience.md)
- [Standby held upstream](standby-held-upstream.md)
- [A standby supply's regulator was locked](standby-regulator-locked.md)
- [The standing page showed old and missing readings as "ok"](standing-page-said-ok.md)
- [A process that started before its machine had its address was never restarted](start-before-the-address.md)
- [`status --all` left out devices that had just been installed](status-left-out-installed-devices.md)
- [Ctrl-C broke the promise of voltage](stop-grids-first.md)
- [A host's store kept its format when its records changed](store-format-not-raised.md)
- [A damaged store passed for a new one, and stayed read-only](store-that-stayed-read-only.md)
- [Kept machine code was run, whoever had written it](strangers-machine-code.md)
- [`Solve snap` stopped an import](stray-word-after-solve.md)
- [Two verdicts of "late" that the promises do not give](stricter-than-promised.md)
- [A stuck meter that is polled](stuck-meter-unfair.md)
- [Sun step at the limit](sun-step-at-the-limit.md)
- [A swing across the five minutes](swing-across-five-minutes.md)
- [The swing does not follow raises (open)](swing-after-raises.md)
- [A switching was taken for a bad sensor](switching-taken-for-a-bad-sensor.md)
- [Tallies vouched for hosts that lacked a change](tallies-vouch-for-too-much.md)
- [Member taps went on down for a peak that was long past](taps-answer-a-past-peak.md)
- [An import moved taps that do not lie whole steps from 1.0](taps-off-the-neutral-grid.md)
- [Taps that had climbed passed for a load below nothing](taps-passed-for-no-load.md)
- [The guard ratchets the taps](taps-ratchet.md)
- [Taps that started at rest in another weather](taps-start-in-other-weather.md)
- [A replaced box said "engaged"](thawed-box-says-engaged.md)
- [An upgraded folder ran on one key, without TLS](the-shared-key-is-gone.md)
- [Ties on the wrong conductors](ties-on-the-wrong-conductors.md)
- [A capacitor on a clock crashed the import](time-capcontrol-crash.md)
- [A start did not know the timer of the one before](timer-of-an-earlier-start.md)
- [A torn installation stopped the grid process for good](torn-installation-blocks-restart.md)
- [A full battery's last watt was called unfair](trickle-called-unfair.md)
- [Commands stayed further inside a cut than any meter needed](trim-curtails-needlessly.md)
- [A tripped roof was said to have lost its record](tripped-roof-called-lost.md)
- [A witness's twin beside an empty disk lost a cut](twin-beside-an-empty-witness.md)
- [A replaced box went on probing](twin-went-on-probing.md)
- [Two rotations with one serial number undid a revocation](two-rotations-with-one-serial.md)
- [A grid process on lost data skipped ahead twice, and left a hole in a new record](two-skips-left-a-hole.md)
- [An installation that was never acknowledged displaced those that were](unacknowledged-installation-wins.md)
- [Unequal legs, and devices that enroll later](unequal-legs.md)
- [An uneven host lost time](uneven-host-loses-time.md)
- [Unproven promises were listed as broken](unproven-listed-as-broken.md)
- [Lines of unrated wires were not judged](unrated-geometry-lines.md)
- [The Python API left out a running cluster's last minutes](unsealed-rows-left-out.md)
- [One odd model ended or stalled the scan](unused-model-hides-the-rest.md)
- [An upgrade lost the changes that had a copy on a lost shared disk](upgrade-on-a-shared-disk.md)
- [An upgrade on lost, damaged or old grid data lost installations and gave ids and epochs again](upgrade-on-lost-data.md)
- [Preparing again lost every change](upgrade-prepare-again.md)
- [An upgrade revives a request that got "try again", and no design can tell](upgrade-revives-a-request.md)
- [At an upgrade on lost grid data, retired roofs fed the grid while a host was down](upgrade-runs-retired-roofs.md)
- [The upgrade step for hosts lost their changes](upgrade-step-for-hosts.md)
- [A dead claim blocked a majority](v-dead-claim-blocks-majority.md)
- [A raise that was given up came back](v-given-up-raise-comes-back.md)
- [A release in an island never got its turn](v-island-release-starved.md)
- [An old `release` was carried out twice](v-old-release-applied-twice.md)
- [`validate` missed a scenario's own switchings](validate-missed-own-switchings.md)
- [Which "maximum reactive power"?](var-percent-base.md)
- [Vars for a guard took a tenth of the sun](vars-that-cost-sun.md)
- [A verdict named few of its buses](verdict-names-few-buses.md)
- [A volt-watt InvControl made OpenDSS disagree](volt-watt-false-alarm.md)
- [Roofs that waited were called late](waiting-roofs-called-late.md)
- [Guardians: wards that only seem gone, and wards without one](ward-only-seems-gone.md)
- [A dead roof whose rating had been raised stayed out of band](ward-with-a-raised-rating.md)
- [An inverter that gives fewer vars than it is asked](weak-inverter-is-unfair.md)
- [A busy device spent its radio on copies that it did not need](whole-record-sent-in-vain.md)
- [A replaced grid process woke, and the hosts dropped an acknowledged installation](woken-grid-twin.md)
- [While the grid process was down, a woken host ended its replacement](woken-host-ends-its-replacement.md)
- [Worse than no control](worse-than-no-control.md)
- [Only one phase, or the average, was read](worst-phase.md)
- [Inverters re-entered into a spill that had wound up](wound-up-spill-at-re-entry.md)
- [Harm through wound-up taps](wound-up-taps.md)
- [A box's wrong clock ended a pause early, or revived one](wrong-clocks-ended-orders.md)
- [A battery that is slower than recorded passed its floor](wrong-lag-passes-floor.md)
- [A healthy feeder spilled for a weak one on its busbar](zones-across-a-busbar.md)
- [Zones that spanned substations](zones-across-substations.md)
