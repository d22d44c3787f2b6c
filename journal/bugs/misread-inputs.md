# Inputs that were read without a word, and wrongly

## Units

**Problem.** With impedances in milliohms, buses stood at 49 pu and the run ended "voltage kept". Each cell was in range; only the
columns together show the slip.

| option | result |
|---|---|
| a range for each column | 12,058 ohms is a typing slip on 12.47 kV, but 35 ohms is right there and a slip on 240 V |
| guess the unit and convert | watts of load and milliohms give the same voltages, so the guess cannot be made |
| solve the linear model once for the load, the sun and the vars (kept) | catches either, and ohms referred to the wrong side of a transformer; names the worst branch |

A refusal breaks a folder that somebody meant, so it needs a shift of 0.5 pu, which no feeder survives. A battery of 10,000 kWh on
5 kW may be meant as "endless", so that and its like are only warnings. The check takes the levels that the scenario reaches: loads
in watts with `load = 0.001` are right. A record's scenario is not checked, since it has already run.

`1.200` between semicolons was read as 1.2 when no other cell had a decimal comma. The reader now needs evidence for either mark,
except for a point between commas.

## Roofs

**Problem.** Roofs were dealt by load, so 45% of J1's went to the 5 MW load that stands for the other feeders of its substation.

| option | result |
|---|---|
| skip loads by name or `numcust` | J1's has `numcust=1`, and names are anybody's |
| skip every load on the primary | leaves the IEEE 34 and 123, whose spot loads stand for many homes, with none |
| cap each load's weight | still puts some roofs on the substation's bus, where they hold the voltage for nothing |
| two rules, by whether most loads are at low voltage (kept) | J1 loses its aggregate load and three plants of 185 to 572 kW; the IEEE feeders get the fleets that they had |

A limit of 100 kW for a home moved the 8500's whole fleet, for one load of 101.7 kW. At 150 kW its figures stay comparable.

## J1's error of 0.008 pu

The first guess was a modelling slip. The error sat only at customers near 0.95 or 1.05 pu, where OpenDSS's model 4 load jumps: just
over `Vmaxpu` it draws 14% fewer vars, which lifts its voltage further. So a case has several solutions. Started from fairvolt's
voltages, OpenDSS stayed within 0.0023 pu of them, 0.013 pu from the solution that it had found before.

That looked like the whole answer, but other seeds of the fleet still failed. fairvolt spread the jump over 0.005 pu, and so had
solutions on the slope that OpenDSS does not have. Error against OpenDSS's nearest solution, over 12 fleets:

| jump spread over | median, pu | worst, pu | CPU s, noon step / cloud | CPU s, 10 kW roofs in quick cloud |
|---|---|---|---|---|
| 0.005 pu | 0.0018 | 0.0057 | 7.3 / 5.1 | 4.3 to 9.2 |
| 0.0025 pu | 0.0011 | 0.0062 | | 5.7 to 13.4 |
| 0.001 pu (kept) | 0.0006 | 0.0009 | 7.1 / 5.0 | 6.9 to 20.1 |

Times are single runs on a busy machine. A slope wide enough for one solution would be quick, but is not the user's feeder.

The same cause made the audit call honest runs unsound, four of those six with the wide slope and all six with the narrow one:
it solves the cases in another order than the
simulator, and found the other solution. For a while it accepted a gap of up to 0.03 pu on such feeders and judged the recorded value. That
was fifteen times its tolerance, for a whole feeder, on account of one load, so it was taken back. At 0.002 pu, one of 28 runs on J1 (four rules, seven cases) is called unsound:
`ieee1547` in measured sun, with a gap of 0.0076 pu. "Unproven" for an honest run is the lesser fault. `audit-excuses.md` has the cure.

## Replay could not disagree

`replay` put generators in place of the feeder's inverters and gave them the recorded kW and kvar, so it confirmed a PVSystem that gave
vars which it may not give. Now the feeder's own get the sun and the set-points. The limits became columns of `devices.csv`. Folding
`%Pmpp` into `kw` cannot work: it is a cap, and `kw` is a factor.

## Names that are not UTF-8

Reading them as Latin-1 would garble UTF-8 names, and trying one and then the other is guessing. They get a message with the line.
Bytes in comments are passed on untouched, since many Windows feeders have them.
