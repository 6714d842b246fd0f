# A number in the first piped row made a text column a feature

**Found by** a review of the agent's input. All later rows were skipped.

**Cause.** The first count must not wait for a second row, and the choice was final.

**Fix.** On a new site it is provisional for three rows. If one of them has no number in a feature, that
column is checked again, and leaves the site if it is text or stays empty. One garbled cell removes
nothing.

**Test.** `test_first_rows_of_a_pipe_give_the_features_of_a_file` in
`tests/unit/site/agent/test_features.py`.
