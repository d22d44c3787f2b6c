# Two excuses had no end, and one was missing

- **An ordered band** excused a whole zone's fairness while any buses lay within 0.01 pu of both edges. With a band of 0.98 to 1.02, a spread of 0.02 pu was enough, and the verdict was not even counted as a conflict.
  Fairness now asks the usual question, whether a common ratio exists, of the ordered band.
- **A restarted controller** that left its inverter on the standby curve was never late, so a run on stalled machines could pass for real time. It now has 2.5 s, a poll, the dead time and three lags from its epoch.
- **An inverter cut to 0** has a table of no size, so its lag's last few var stood for a ratio past the limit, and it was called unfair. It now counts as there within 2% of its uncut rating, if its command is 0.
