# W240: a link that a child replaced survives the join

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** A parent linked `mem.hex` to a default, and a child replaced the link with a real file or folder. After the join the parent still read and wrote the default, and the job was `ok`.

**Cause:** To adopt the child's removal, the join looked the name up. It found what the child had stored there, and left the link, which a path's walk looks at first.

**Fix:** If the parent has a link of that name, that is what the join removes. A folder or an input of that name needs nothing, since a stored file hides those, and its removal takes them along.

**Test:** `tests/semantics/test_replaced_links.py`. All six cases fail without the fix.

**Cost:** None. A program gets the fix when it is built again.
