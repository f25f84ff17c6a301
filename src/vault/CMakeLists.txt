find_package(SQLite3 REQUIRED)

tine_library(vault SOURCES blob_table.cc database.cc index.cc pack_folder.cc vault.cc LINKS tine_run SQLite::SQLite3)
tine_test(vault SOURCES vault_test.cc)
