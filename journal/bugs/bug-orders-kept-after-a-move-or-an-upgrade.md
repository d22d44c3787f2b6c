# A device stayed paused after a move or an upgrade

**Found by** a tester, on real hosts. Both erred to the safe side, and both came from earlier fixes.

**A moved device took its former zone's later pause,** if it lost its disk while its own zone was paused. A mark does not say which pause was lost, so it took all of its former home, and saved that.
Now it gives them up if its own orders turn out to give that mark. It keeps those that its disk had at the start, since a mark can be a few ticks older than a pause.
If its own pause had `--for` and was resumed while it was down, nothing gives the mark, and it still takes them. A bit in the mark for "inherited" would not tell: a pause from before the restart on new tables was marked as its own zone's.

**An order that ran out while its host was down for the upgrade** left its devices neutral. Their inverters had no curves and no marks, and hosts of 0.2.0 never answer.
Now such a controller also goes on once a frame from another host, with no doubt of its own, shows the same facts. That takes a pause or an opt-out of 0.2.0 on its disk, so it applies to upgrades alone.
To let the order that ran out explain the missing curve by itself would be simpler, but an old disk that lacks the next pause looks the same.

**Tests.** `test_nor_does_it_take_a_later_one_if_it_loses_its_disk_in_its_new_zones_pause` and `test_so_is_one_whose_order_runs_out_while_it_is_down`, and the one after each.
