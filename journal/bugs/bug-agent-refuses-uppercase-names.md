# The agent refused a state whose feature names had uppercase letters

- **Found by** a review of the agent's columns.
- **Symptom:** after a `Site` with `feature_names=["RSSI", ...]`, the agent said that its header lacked that feature.
- **Cause:** the SDK saves the names as passed, and the agent compared them with its normalized header.
- **Fix:** the agent normalizes the saved names. `Site` refuses two names that differ only in case, because a space could not order them.
- **Test:** `test_agent_opens_a_state_whose_names_have_uppercase` in `tests/unit/site/agent/test_features.py`.
