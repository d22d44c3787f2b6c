# Hosts with `--direct` overheard nothing on a shared channel

On a channel, commissioning picks few beacons, since every radio in range overhears them, and in a crowd only beacons pass news on.
`host --direct` delivered frames over listed links alone, so news crept on by corrections. `new` and `import` write a channel, so that was their default.

Simulated with a survey for `fsk150`, on lossless listed links with no channel, and with real meters:

| scenario | fair after, s | with a survey for those links |
|---|---|---|
| `noon:640` | 26.4 | 10.5 |
| `big-zone:600` | 26.8 | 10.5 |
| `cloud:640` | breaks fairness | never unfair |

`DirectChannel` now hands frames and facts to all in range, which is also what the audit takes a group to be. Test: `radio/test_direct_channel.py`.
