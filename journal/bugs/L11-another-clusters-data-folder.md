# L11: another cluster's data folder purged every run, or redirected every node

**Status:** fixed

**Showed:** One node started on a folder that an earlier cluster had left. All nodes took that cluster's retention, or its addresses.

**Cause:** Nothing said which cluster a folder or a configuration was of, and the highest generation won.

**Fix:** A cluster has an id, drawn once. It is in every `cluster.toml`, in etcd's configuration, in the greeting between nodes, and in the name of a mark in each data folder and vault. A node refuses, untouched, a folder with another mark, or with a vault and no mark. No configuration with another id is adopted or written.

**Test:** `tests/one_answer/test_identity.py::test_another_clusters_data_folder_is_refused_and_spreads_nothing`, and `test_folders_of_the_format_without_an_identity_are_refused`, which fail at 04c87ab.

**Cost:** Format: `cluster.toml` needs `cluster_id`, etcd's configuration is at version 3, and earlier folders are refused. Protocol: nodes of the earlier release are hung up on.
