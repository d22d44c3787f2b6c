# Spilling first at full load

**How it showed.** The IEEE 8500 with its own regulators, in steady full sun at full load, kept the voltage promise with vars alone. Since it spills first, a customer is out for over 10 s in one minute.

**Cause.** Such a zone acts only at the limit, and the regulators tap up as it spills, so customers go out again and again.

| one seed each | bus-seconds out in 110 s | sun curtailed | highest after a crash at 110 s |
|---|---|---|---|
| no control | not counted | 0 | 1.063 |
| vars | 258 | 0 | 1.121 |
| spilling first | 3,031 | 10% | 1.065 |

In mild sun (45%, at half load) it is 432 bus-seconds against 50, and 5% of the sun against none.

**Not taken.** Vars again at full load: the table shows that they do harm there too.

**What failed.** Spilling 0.001 or 0.002 pu short of the limit. Either keeps the promise on two seeds, but the deeper spill lifts the taps.
A crash at a light noon then peaks at 1.137 to 1.143 pu, where it is 1.123 to 1.131 without that guard and 1.129 with no control. That is harm, or within 0.002 pu of it.

**Still open.** `test_the_ieee_8500_holds_the_band_in_full_sun_at_full_load`.

**At night** (a quarter load) two buses stay at 1.051 pu for good, since only devices at the limit act; the vars used to bring them in within 1 s.
Giving the old curve back to roofs with no sun mends that, but a crash then peaks at 1.123 pu, against 1.061 at the start. Still open: `test_the_ieee_8500_holds_the_band_on_a_light_night`.

**In a silence** a device held its spill over two margins of slack at once, and curtailed needlessly on 4 seeds of 4. It now holds over one, and does so on none.
`test_the_ieee_8500_spills_nothing_needlessly_in_a_silence` shows it; it is an expected failure only for the fallback's stillness, which was broken there before.
