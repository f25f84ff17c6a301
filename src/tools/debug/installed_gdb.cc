#include "tools/debug/installed_gdb.h"

#include <re2/re2.h>

#include <fstream>
#include <iterator>

#include "base/process.h"
#include "base/quoted.h"
#include "base/scratch_folder.h"

namespace tine {
namespace {

constexpr std::pair kOldestGdb(8, 2);
constexpr std::pair kOldestPython(3, 6);
constexpr std::size_t kMostQuotedBytes = 200;
constexpr char kAdvice[] = "install gdb 8.2 or later with Python 3.6 or later, as `apt install gdb` does";

Result<std::string> AskVersions(const std::string& path) {
  const ScratchFolder folder = TRY(ScratchFolder::In("/tmp"));
  const Command command{.arguments = {path, "-nx", "-batch", "-ex", "show version", "-ex",
                                      "python import gdb, sys; print('tine-python %d.%d' % sys.version_info[:2])"},
                        .log = folder.path() / "log"};
  TRY(Process::Start(command)).AwaitSuccess();
  std::ifstream log(command.log);
  return std::string(std::istreambuf_iterator<char>(log), {});
}

}  // namespace

Result<InstalledGdb> InstalledGdb::Find() {
  using enum ErrorKind;
  InstalledGdb gdb{.path = TRY(FindProgram("gdb", "gdb"))};
  const std::string said = TRY(AskVersions(gdb.path));
  // A vendor's own numbers may come first, in parentheses.
  if (!RE2::PartialMatch(said, R"((?m)^GNU gdb (?:\(.*\))?\D*(\d+)\.(\d+))", &gdb.version.first, &gdb.version.second)) {
    return Fail(kBadInput, "{} does not run, and says {}; {}", gdb.path, Quoted(said.substr(0, kMostQuotedBytes)),
                kAdvice);
  }
  if (gdb.version < kOldestGdb) {
    return Fail(kBadInput, "{} is gdb {}.{}; {}", gdb.path, gdb.version.first, gdb.version.second, kAdvice);
  }
  std::pair<int, int> python;
  if (!RE2::PartialMatch(said, R"((?m)^tine-python (\d+)\.(\d+))", &python.first, &python.second)) {
    return Fail(kBadInput, "{} has no working Python; {}", gdb.path, kAdvice);
  }
  if (python < kOldestPython) {
    return Fail(kBadInput, "{} has Python {}.{}; {}", gdb.path, python.first, python.second, kAdvice);
  }
  return gdb;
}

}  // namespace tine
