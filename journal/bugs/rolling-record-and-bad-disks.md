# A torn line or a small disk ended a rolling record's accounts

- **Half a line in `events.jsonl`.** The next order was appended to it, and the record's scenario could then never be read again: no audit and no accounts.
  Requests and hearing already skipped such lines, but lost the one that was glued on. Now a writer first ends a torn line, and a rolling record skips it in every log.
- **A disk with less room than the budget.** Room was checked only at the first start. With a larger `--record-gb` later, or another program's files, the record filled the disk and kept
  hours of old ticks while it dropped every new one. To refuse the start would stop control. So the oldest ticks make way for the next period's. The price: a program that keeps filling that disk now costs the history too.
- Each piece that failed to close left its draft for an hour.

A tmpfs that was full for 360 s of 1,290 simulated lost exactly those ticks, and the record went on.
