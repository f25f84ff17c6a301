#include "tools/doctor/gdb.h"

#include "tools/debug/installed_gdb.h"

namespace tine::doctor {

Finding CheckGdb() {
  using enum Finding::Verdict;
  constexpr int kFirstWithDwarf5 = 10;
  const Result<InstalledGdb> gdb = InstalledGdb::Find();
  if (!gdb) return {"gdb", kWarning, "`tine debug` will not work: " + gdb.error().message, "apt install gdb"};
  const std::string found = fmt::format("{}, version {}.{}", gdb->path, gdb->version.first, gdb->version.second);
  if (gdb->version.first >= kFirstWithDwarf5) return {"gdb", kOk, found};
  return {"gdb", kWarning, found + ", cannot read a bench's lines and variables", "install gdb 10 or later"};
}

}  // namespace tine::doctor
