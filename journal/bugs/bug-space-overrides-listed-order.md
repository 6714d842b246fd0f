# A space's wrong order silently overrode `--feature-columns`

- **Found by** a review of the column order of trained encoders, with real agents.
- **Symptom:** a site had once run a trained encoder with its header's order. Adding `--feature-columns` with the right order changed nothing: the mean error stayed 3.0, with no message.
- **Cause:** that first run defined the space's order, and every site with the same names adopts it.
- **Mitigation, not a fix:** a site that adopts another order for a trained encoder logs that order and the command `spaces replace`. After that command and one round, the error was 0.03. Letting the list win would mix two orders in one space.
- **Test:** `test_agent_warns_if_the_space_overrides_the_listed_order` in `tests/unit/site/agent/test_features.py`.
