# Preparing into another folder still began a new cluster

With new addresses for all boxes, or an `--out` that was not beside the earlier folder, `prepare --agents` made a new cluster in silence. Agents that were started by
the printed commands then had new data folders, and no cuts.

Boxes were known only by name and address, and sought only beside `--out`. Their inverters' addresses now count too. An earlier folder beside the boxes' table is a refusal,
since an agent that starts elsewhere cannot find its data.

Left: if the table has moved too, or both addresses of every box are new, `prepare` cannot know. An agent that is given its old data then refuses, and says how to keep it.

Tests: `tests/durable/test_agent_upgrade.py`.
