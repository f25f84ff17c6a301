tine_library(workspace
  SOURCES bitmap.cc byte_set.cc closed_patches.cc contributions.cc edit.cc free_log.cc held_patches.cc history.cc mask.cc mask_moves.cc outline.cc
          overlay.cc own_write.cc patch.cc patch_log.cc patch_writer.cc range.cc recipe.cc reducer.cc
          reduction.cc snapshot.cc staged_edits.cc stretches.cc workspace.cc write_digest.cc write_log.cc write_set.cc
  LINKS tine_profile tine_store)
tine_test(workspace SOURCES bitmap_test.cc history_test.cc mask_test.cc outline_test.cc patch_test.cc reduction_test.cc
                            stretches_test.cc workspace_test.cc write_digest_test.cc)
