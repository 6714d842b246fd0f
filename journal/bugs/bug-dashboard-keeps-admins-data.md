# The dashboard kept an admin's data for the next user

- **Found by** an independent test of the dashboard.
- **Symptom:** after an admin's token was refused, a viewer who signed in on that page saw the admin's sample counts and peers.
- **Cause:** a refusal only hid the page. The explanation, the report and the heat map each keep their last response, and replace it only for a newer round.
- **Fix:** a document reads its token once. A sign-in, a sign-out, a refusal and a return from the back/forward cache each load a new document. Resetting each panel instead would have needed a rule for every cache and every request in flight. The retry of a request whose token had changed is deleted.
- **Cost:** one more page load for each sign-in.
- **Tests:** `test_a_viewer_sees_nothing_of_an_admin_whose_token_was_refused` and `test_a_document_from_the_back_forward_cache_shows_no_earlier_user_s_data` in `tests/cluster/test_dashboard.py`.
