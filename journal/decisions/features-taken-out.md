# Four features were taken out before their release

**Problem.** Two submissions after fdd8c023 were refused for a test that failed now and then. They held many mends, and four features. The round that followed was for bugs alone.

Only their final tree could be recovered, so it came back as one commit. Each feature then left in a commit of its own, which a later round can revert:

| feature | commit | entry |
|---|---|---|
| `survey` | "Take out the survey of phases" | [survey.md](survey.md) |
| `home-page`, `home-token`, a box's account | "Take out the customer's page" | [a-members-page.md](a-members-page.md) |
| `send-settings`, and editions of a box's settings | "Take out the settings that travel by radio" | [settings-that-travel.md](settings-that-travel.md) |
| The archive for small boxes, uncompiled kernels, `agent --log` and `--validate` | "Take out the archive for small boxes" | [a-box-without-a-compiler.md](a-box-without-a-compiler.md) |

The other option was to start from fdd8c023 and port the mends one by one. Without the separate commits that meant sorting 28,000 changed lines by hand.

No mend rested on a feature, with one small exception. The summary through one box asked for `/v1/settings` only to get a box's badge, and now asks for `/v1/keys`.
