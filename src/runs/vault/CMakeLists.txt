find_package(SQLite3 REQUIRED)

tine_library(vault
  SOURCES blob_table.cc checked_pages.cc correction.cc reserve.cc database.cc doubted_packs.cc foreign_vault.cc hold.cc host_claim.cc index.cc integrity.cc manifest_table.cc own_locks.cc pack_folder.cc salvage.cc schema.cc
          uncached_file.cc unread.cc vault.cc vault_files.cc vault_scrub.cc write_ahead_log.cc
  LINKS tine_run SQLite::SQLite3)
tine_test(vault SOURCES damage_test.cc vault_test.cc)
