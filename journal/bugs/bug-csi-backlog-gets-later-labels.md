# Packets that a slow link delivered late got later labels

**Found by** an independent test of inputs. A relay drained its backlog at 1.5 times the sensor's rate, and rows of an occupied room were labelled 0.

**Cause.** A row counted as live if it followed the previous one at about the sensor's pace, however large the lag was.

**Fix.** The agent keeps the lag of a live row, which may drift by 0.1%. A larger lag replaces it only after a steady minute, as after a
jump of the sensor's clock, and a smaller one after 4 s. Other rows have no time. After a start, one more row than before has none.

A constant delay from the agent's start on cannot be seen in the packets.

**Test.** `test_no_row_of_a_backlog_is_live`, and the two tests after it.
