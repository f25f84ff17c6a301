# A34: a tool can read the system's programs and libraries, and `stat` any path

**Status:** fixed

**Found by:** an independent reader of the manual.

**Showed:** With `bash` listed as a tool, a task read `/usr/lib/os-release`, and the status of `/etc/passwd`. Rule 20 says that a tool reaches none of the node's files.

**Cause:** A tool needs its libraries and its interpreter, so Landlock allows it their folders whole. Landlock does not govern `stat`.

**Fix:** A node starts no tool if its data, its credentials or a site etcd's key lie in a folder that tools may read, or if a link directly in them leads there. It compares the folders above each by inode, as Landlock does.
The libraries themselves and `stat` are [a limit](../../docs/limits.md#trust): to hide paths takes a mount namespace, which a node without root may be denied, and no list says which files a tool will load.

**Test:** `test_a_node_whose_secrets_a_tool_could_read_starts_none` and its two neighbours in `tests/isolation/test_confined_tools.py`.

**Cost:** none.
