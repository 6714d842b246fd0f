# A trained encoder got its inputs in the saved order

- **Found by** an independent test of the agent's encoders.
- **Symptom:** at a site that had run before, `--encoder FILE --feature-columns LIST` ignored the order of the list. The mean error was 3.0 instead of 0.
- **Cause:** the agent kept the saved order for the same set of names, which is right only for an untrained encoder.
- **Fix:** with a trained encoder, the saved samples and rows take the listed order. Without a list, a new encoder is refused if the header's order differs from the saved one.
- **Test:** `test_trained_encoder_gets_the_listed_order_at_an_existing_site` in `tests/unit/site/agent/test_features.py`.
