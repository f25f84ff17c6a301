#include "tools/cli/test_follower.h"

#include <thread>

#include "base/quoted.h"
#include "execute/task/test_list.h"
#include "net/deadline.h"
#include "tools/report/json.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kBetweenLooks = 250ms;
constexpr auto kPatience = 10s;
constexpr auto kPatienceOfFollower = 120s;  // It outlasts a change of lead.
constexpr std::uint64_t kBytesOfLook = 2 << 20;
constexpr std::size_t kComparedBytes = 256;

}  // namespace

TestFollower::TestFollower(RunService& service, TestInList test, Options options, Console& console)
    : service_(service),
      test_(std::move(test)),
      options_(std::move(options)),
      console_(console),
      names_(options_.file ? std::vector{*options_.file} : std::vector<std::string>{kStdoutLog, kStderrLog}) {}

Result<> TestFollower::Print(Manifest manifest) {
  const std::chrono::seconds patience = options_.follows ? kPatienceOfFollower : kPatience;
  for (Deadline give_up = After(patience); !console_.has_lost_reader();) {
    Result<State> state = PrintMore(manifest);
    TRY(console_.status());
    if (state == State::kDone || (state == State::kUpToDate && !options_.follows)) break;
    if (state == State::kNotRunning && !options_.follows) {
      if (!IsRunning(manifest).value_or(true)) {
        console_.Say(fmt::format("tine: test {} is waiting for a slot; --follow waits for it", Quoted(test_.name)));
        break;
      }
      state = Fail(ErrorKind::kUnavailable, "test {} has not answered; it may be waiting for data, so try again",
                   Quoted(test_.name));
    }
    if (state) give_up = After(patience);
    if (!state && (state.error().kind != ErrorKind::kUnavailable || Passed(give_up))) {
      return std::unexpected(state.error());
    }
    if (state != State::kBehind) std::this_thread::sleep_for(kBetweenLooks);
    if (state == State::kBehind || state == State::kUpToDate) continue;
    Result<Manifest> later = service_.Describe(manifest.id);
    if (!later && later.error().kind == ErrorKind::kUnavailable) continue;
    manifest = TRY(std::move(later));
  }
  for (const std::string& name : names_) Write(name, logs_[name], "", /*is_last=*/true);
  return {};
}

Result<TestFollower::State> TestFollower::PrintMore(const Manifest& manifest) {
  if (IsFinished(manifest.record.status)) {
    TRY(PrintFromRecord(manifest));
    return State::kDone;
  }
  if (manifest.record.status == RunStatus::kQueued) return State::kNotRunning;
  // Every level of a cluster has that way to an ended test's text, and it needs no request for each piece.
  if (!has_looked_ && !options_.file) {
    if (const std::optional<TestLogs> logs = TRY(service_.FetchTestLogs(manifest, test_.number))) {
      const std::shared_ptr<BlobSource> blobs = TRY(service_.OpenBlobs(manifest));
      TRY(PrintRest(kStdoutLog, logs->stdout_text, *blobs));
      TRY(PrintRest(kStderrLog, logs->stderr_text, *blobs));
      return State::kDone;
    }
  }
  has_looked_ = true;
  return PrintLook(manifest);
}

Result<> TestFollower::PrintFromRecord(const Manifest& manifest) {
  const std::shared_ptr<BlobSource> blobs = TRY(service_.OpenBlobs(manifest));
  bool has_any = false;
  for (const std::string& name : names_) {
    const auto file = manifest.record.files.find(test_.name + "/" + name);
    if (file == manifest.record.files.end()) continue;
    has_any = true;
    TRY(PrintRest(name, file->second, *blobs));
  }
  if (has_any) return {};
  if (options_.file) return std::unexpected(NoSuchFile("in the run"));
  return Fail(ErrorKind::kNotFound, "the run ended with no text of test {}; `tine tests {}` says why",
              Quoted(test_.name), ToString(manifest.id));
}

Result<> TestFollower::PrintRest(const std::string& name, const FileRef& file, BlobSource& blobs) {
  constexpr std::uint64_t kBytesAtOnce = 1 << 20;
  const Log& log = logs_[name];
  const FileReader reader(blobs, file);
  do {
    const std::uint64_t offset = std::min(log.printed_bytes - log.last_printed.size(), file.size);
    Take(name, offset, TRY(reader.ReadRange(offset, std::min(kBytesAtOnce, file.size - offset))));
    TRY(console_.status());
  } while (!log.has_changed && log.printed_bytes < file.size && !console_.has_lost_reader());
  return {};
}

Result<TestFollower::State> TestFollower::PrintLook(const Manifest& manifest) {
  // A running test's text only grows. A file may be written again, and the log that is kept may lack its middle.
  const bool compares = has_ended_ || options_.file;
  TestRequest request{.number = test_.number, .look = {.most_bytes = kBytesOfLook}};
  for (const std::string& name : names_) {
    request.look.offsets[name] = logs_[name].printed_bytes - (compares ? logs_[name].last_printed.size() : 0);
  }
  const TestReply reply = TRY(service_.AskOfTest(manifest, request));
  if (!reply.view) return State::kNotRunning;
  if (reply.has_ended && !std::exchange(has_ended_, true)) return State::kBehind;
  if (options_.file && reply.view->files.empty() && (reply.has_ended || !options_.follows)) {
    return std::unexpected(NoSuchFile(reply.has_ended ? "" : "so far; those of a command come when it ends"));
  }
  bool is_behind = false;
  bool has_printed = false;
  for (const std::string& name : names_) {
    const auto part = reply.view->files.find(name);
    if (part == reply.view->files.end()) continue;
    Log& log = logs_[name];
    const std::uint64_t size = part->second.file_bytes;
    const std::uint64_t printed_before = log.printed_bytes;
    // An attempt that has started again has yet to catch up.
    if (reply.has_ended || size >= log.printed_bytes) Take(name, request.look.offsets[name], part->second.bytes);
    has_printed |= log.printed_bytes > printed_before;
    if (!log.first_size) log.first_size = size;
    is_behind |= !log.has_changed && log.printed_bytes < (options_.follows || reply.has_ended ? size : *log.first_size);
  }
  if (is_behind && !has_printed) {
    return Fail(ErrorKind::kUnavailable, "no more of test {} can be saved and shown just now; try again",
                Quoted(test_.name));
  }
  return is_behind ? State::kBehind : reply.has_ended ? State::kDone : State::kUpToDate;
}

void TestFollower::Take(const std::string& name, std::uint64_t offset, ByteView bytes) {
  Log& log = logs_[name];
  if (log.has_changed) return;
  const std::uint64_t repeated = log.printed_bytes - offset;
  if (repeated > std::min(bytes.size(), log.last_printed.size()) ||
      !std::ranges::equal(bytes.first(repeated), ByteView(log.last_printed).last(repeated))) {
    log.has_changed = true;
    console_.Say(
        fmt::format("tine: the test's {} no longer begins with all that is above; read it again", Quoted(name)));
    return;
  }
  bytes = bytes.subspan(repeated);
  Write(name, log, AsText(bytes), /*is_last=*/false);
  log.printed_bytes += bytes.size();
  Append(log.last_printed, bytes.last(std::min(bytes.size(), kComparedBytes)));
  log.last_printed = ToBytes(ByteView(log.last_printed).last(std::min(log.last_printed.size(), kComparedBytes)));
}

void TestFollower::Write(const std::string& name, Log& log, std::string_view text, bool is_last) {
  if (!options_.json) {
    if (!text.empty())
      console_.Print(name == kStderrLog && !options_.file ? abi::Stream::kStderr : abi::Stream::kStdout, text);
    return;
  }
  const std::uint64_t offset = log.printed_bytes - log.part_of_letter.size();
  const std::string all = log.part_of_letter + std::string(text);
  const std::string whole = is_last ? all : WholeLetters(all);
  log.part_of_letter = all.substr(whole.size());
  if (!whole.empty()) console_.Print(abi::Stream::kStdout, Dump({{"log", name}, {"offset", offset}, {"text", whole}}));
}

Result<bool> TestFollower::IsRunning(const Manifest& manifest) {
  if (manifest.record.status == RunStatus::kQueued) return false;
  if (!manifest.record.reason.empty()) return true;  // Nobody can say.
  const TaskId task = TaskId::Root().Child(test_.number);
  return std::ranges::count(TRY(service_.Observe(manifest.id)).children, test_.number, &ChildState::number) > 0 ||
         TRY(HasTextOf(task, manifest.record, *TRY(service_.OpenBlobs(manifest))));
}

Error TestFollower::NoSuchFile(std::string_view when) const {
  return {ErrorKind::kNotFound, fmt::format("test {} has no file {}{}{}", Quoted(test_.name), Quoted(*options_.file),
                                            when.empty() ? "" : " ", when)};
}

}  // namespace tine
