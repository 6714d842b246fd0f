# `site backup` on a new device replaced the backup of the lost one

**Found by** a trial of the commands from the documents alone.

**Cause.** The command replaced any file.

**Fix.** It keeps the file under another name, unless the state has half of that file's samples or half a window of its own.
Our first fix refused every existing file, which broke nightly backups to one path.

**Test.** `test_a_backup_replaces_only_an_earlier_one_of_its_labels`.
