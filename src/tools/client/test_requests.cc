#include "tools/client/test_requests.h"

#include <unistd.h>

#include <thread>

#include "base/small_file.h"
#include "cluster/catalog/courier.h"
#include "net/deadline.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr const char* kRequest = ".request";
constexpr const char* kReply = ".reply";

}  // namespace

TestRequests::TestRequests(const Home& home, RunId run)
    : home_(home), run_(run), folder_(home.scratch_folder() / (ToString(run) + ".requests")) {}

Result<TestReply> TestRequests::Ask(const TestRequest& request, const std::function<bool()>& host_is_alive) const {
  constexpr auto kPatience = 30s;
  constexpr auto kPollInterval = 10ms;
  const std::filesystem::path asked = folder_ / (ToString(NewRunId()) + kRequest);
  const std::filesystem::path replied = std::filesystem::path(asked).replace_extension(kReply);
  home_.NoteGarbage();
  const Result<> written = WriteSmallFile(asked, AsText(Encode(request)));
  for (const Deadline give_up = After(kPatience); written && host_is_alive() && !Passed(give_up);) {
    std::this_thread::sleep_for(kPollInterval);
    if (const Result<std::string> reply = ReadSmallFile(replied)) {
      unlink(replied.c_str());
      return DecodeReply<TestReply>(AsBytes(*reply));
    }
  }
  unlink(asked.c_str());
  // A host that is ending removes the folder.
  if (!written) return Fail(ErrorKind::kUnavailable, "{}", written.error().message);
  return Fail(ErrorKind::kUnavailable, "the process that hosts run {} does not answer; resume it, or try again",
              ToString(run_));
}

void TestRequests::Serve(const std::function<Result<TestReply>(const TestRequest&)>& serve) const {
  std::vector<std::filesystem::path> asked;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder_, error); entry != end(entry); entry.increment(error)) {
    if (entry->path().extension() == kRequest) asked.push_back(entry->path());
  }
  for (std::filesystem::path& path : asked) {
    const Result<std::string> bytes = ReadSmallFile(path);
    if (!bytes || unlink(path.c_str()) != 0) continue;
    const Result<TestRequest> request = Decode<TestRequest>(AsBytes(*bytes), "request");
    const Result<TestReply> reply = request ? serve(*request) : std::unexpected(request.error());
    std::ignore = WriteSmallFile(path.replace_extension(kReply), AsText(EncodeReply(reply)));
  }
}

void TestRequests::RemoveAll() const {
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

}  // namespace tine
