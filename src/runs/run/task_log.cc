#include "runs/run/task_log.h"

#include <deque>

#include "abi/tests.h"
#include "runs/run/cancellations.h"
#include "runs/run/clock_entries.h"
#include "runs/run/tool_entries.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Decide = std::function<Result<std::uint64_t>()>;

std::string Describe(const LogRequest& request) {
  if (request.kind == LogRequest::Kind::kNow) return "the time";
  if (request.kind == LogRequest::Kind::kClock) return "one of many readings of the clock";
  if (request.kind == LogRequest::Kind::kUseTool) return "a tool's reply";
  if (request.kind == LogRequest::Kind::kPollStdin) return "a poll of stdin";
  if (request.kind == LogRequest::Kind::kPollTimer) return "a poll of its timers";
  if (request.kind == LogRequest::Kind::kTimeout) return "whether it timed out";
  return fmt::format("{} bytes at {} of {}", request.size, request.offset,
                     request.kind == LogRequest::Kind::kReadLive ? "live file " + request.name : "stdin");
}

TimeoutMark MarkIn(const LogEntry& entry) {
  TimeoutMark mark{.slices = entry.request.offset, .stops_at_next = entry.value.time != 0ns};
  if (entry.request.size > 0) mark.slices_at_end = entry.request.size - 1;
  return mark;
}

// Puts each call as a LogRequest, and answers from a chain for as long as that lasts.
class ChainLog : public TaskLog {
 public:
  Result<std::chrono::nanoseconds> Now() final {
    latest_time_ = TRY(Next({.kind = LogRequest::Kind::kNow})).time;
    return latest_time_;
  }
  Result<ClockReading> LeaseClock(const EndLease& end_lease) final {
    if (readings_.empty()) {
      const std::optional<LogEntry> next = polls_.request.size > 0 ? polls_ : TRY(PassNext());
      if (!next) return LeaseClockBeyond(end_lease);
      // A given log may be from a program that was built before there were leases.
      if (next->request.kind == LogRequest::Kind::kNow) return ClockReading{latest_time_ = next->value.time, 0};
      if (next->request.kind != LogRequest::Kind::kClock) return Mismatch({}, next->request);
      readings_ = TRY(ReadingsIn(*next));
    }
    const ClockReading reading = readings_.back();
    readings_.pop_back();
    latest_time_ = reading.time;
    return reading;
  }
  Result<std::optional<Bytes>> ReadLive(const std::string& name, std::uint64_t offset, std::uint64_t size) final {
    return TRY(Next({LogRequest::Kind::kReadLive, name, offset, size})).bytes;
  }
  Result<Bytes> ReadStdin(std::uint64_t size) final {
    Bytes bytes = TRY(Next({LogRequest::Kind::kReadStdin, {}, stdin_offset_, size})).bytes.value_or(Bytes());
    stdin_offset_ += bytes.size();
    return bytes;
  }
  Result<> UseTool(ToolUse& use) final {
    const LogRequest request{.kind = LogRequest::Kind::kUseTool};
    if (polls_.request.size == 0) {
      std::optional<LogEntry> next = TRY(PassNext());
      if (!next) return UseToolBeyond(use);
      polls_ = *std::move(next);
    }
    if (polls_.request.kind != request.kind) return Mismatch(request, polls_.request);
    if (exchanges_.empty()) exchanges_ = TRY(ExchangesIn(polls_));
    ToolExchange& logged = exchanges_[exchanges_.size() - polls_.request.size];
    if (logged.call != use.call) {
      return Fail(ErrorKind::kAbort, "task {} said something else to a tool than the input log has", task_.ToString());
    }
    use.reply = std::move(logged.reply);
    if (--polls_.request.size == 0) exchanges_ = {};
    return {};
  }
  Result<std::uint64_t> PollStdin(std::chrono::nanoseconds patience) final {
    return Poll(LogRequest::Kind::kPollStdin, [&] { return AwaitStdin(stdin_offset_, patience); });
  }
  Result<std::uint64_t> PollTimer(const std::function<std::uint64_t()>& decide) final {
    return Poll(LogRequest::Kind::kPollTimer, decide);
  }

  Result<std::optional<TimeoutMark>> NextTimeout(const DecideTimeout& decide) final {
    if (polls_.request.size > 0 || !readings_.empty()) return std::nullopt;
    if (!peeked_) peeked_ = TRY(NextInChain());
    if (!peeked_) return TimeoutBeyond(decide);
    if (peeked_->request.kind != LogRequest::Kind::kTimeout) return std::nullopt;
    return MarkIn(*TRY(PassNext()));
  }

  Result<std::optional<Cancellation>> ReadCancellation() final {
    const std::optional<LogEntry> entry = TRY(PassNext());
    if (!entry) return std::nullopt;
    return TRY(CancellationIn(*entry));
  }

  Result<LogCursor> Tell() final {
    TRY(Commit());
    return LogCursor{entries_passed_, head_, polls_.request.size, readings_.size()};
  }

  Result<> Seek(const LogCursor& cursor) final {
    LogEntry last;
    std::optional<LogEntry> last_of_clock;
    while (entries_passed_ < cursor.entries) {
      std::optional<LogEntry> next = TRY(PassNext());
      if (!next) break;
      last = *std::move(next);
      if (last.request.kind == LogRequest::Kind::kNow) latest_time_ = last.value.time;
      if (last.request.kind == LogRequest::Kind::kClock) last_of_clock = last;
      if (last.request.kind == LogRequest::Kind::kReadStdin && last.value.bytes) {
        stdin_offset_ += last.value.bytes->size();
      }
    }
    if (last_of_clock) readings_ = TRY(ReadingsIn(*last_of_clock));
    if (entries_passed_ != cursor.entries || head_ != cursor.head || cursor.left_of_last > last.request.size ||
        cursor.readings_left > readings_.size()) {
      return Fail(ErrorKind::kBadInput, "the input log lacks values that task {} had read", task_.ToString());
    }
    for (; readings_.size() > cursor.readings_left; readings_.pop_back()) {
      latest_time_ = std::max(latest_time_, readings_.back().time);
    }
    polls_ = std::move(last);
    polls_.request.size = cursor.left_of_last;
    return {};
  }

 protected:
  explicit ChainLog(TaskId task) : task_(std::move(task)) {}

  virtual Result<std::optional<LogEntry>> NextInChain() = 0;
  // The answer to a call that comes after the end of the chain.
  virtual Result<LogValue> Beyond(const LogRequest& request) = 0;
  virtual Result<ClockReading> LeaseClockBeyond(const EndLease& /*end_lease*/) {
    return ClockReading{TRY(Beyond({.kind = LogRequest::Kind::kNow})).time, 0};
  }
  virtual Result<> UseToolBeyond(ToolUse& /*use*/) {
    return std::unexpected(Beyond({.kind = LogRequest::Kind::kUseTool}).error());
  }
  virtual Result<std::uint64_t> PollBeyond(LogRequest::Kind kind, const Decide& /*decide*/) {
    return TRY(Beyond({.kind = kind})).time.count();
  }
  virtual Result<std::optional<TimeoutMark>> TimeoutBeyond(const DecideTimeout& /*decide*/) { return std::nullopt; }
  virtual Result<std::uint64_t> AwaitStdin(std::uint64_t /*offset*/, std::chrono::nanoseconds /*patience*/) {
    return 0;
  }

  void Pass(std::span<const LogEntry> entries) {
    entries_passed_ += entries.size();
    head_ = ExtendChain(head_, entries);
  }

  const TaskId task_;
  std::chrono::nanoseconds latest_time_{};
  std::uint64_t entries_passed_ = 0;  // Read from the chain, or committed to it.
  Hash head_;                         // Of those.

 private:
  Result<std::optional<LogEntry>> PassNext() {
    std::optional<LogEntry> next = peeked_ ? std::exchange(peeked_, std::nullopt) : TRY(NextInChain());
    if (next) Pass({&*next, 1});
    return next;
  }

  Result<LogValue> Next(const LogRequest& request) {
    std::optional<LogEntry> next = polls_.request.size > 0 ? polls_ : TRY(PassNext());
    if (!next) return Beyond(request);
    LogEntry& entry = *next;
    if (entry.request != request || (entry.value.bytes && entry.value.bytes->size() > request.size)) {
      return Mismatch(request, entry.request);
    }
    return std::move(entry.value);
  }

  Result<std::uint64_t> Poll(LogRequest::Kind kind, const Decide& decide) {
    if (polls_.request.size == 0) {
      std::optional<LogEntry> next = TRY(PassNext());
      if (!next) return PollBeyond(kind, decide);
      polls_ = *std::move(next);
    }
    if (polls_.request.kind != kind || polls_.request.size == 0) return Mismatch({.kind = kind}, polls_.request);
    --polls_.request.size;
    return polls_.value.time.count();
  }

  std::unexpected<Error> Mismatch(const LogRequest& asked, const LogRequest& logged) const {
    return Fail(ErrorKind::kAbort, "task {} asked for {}, where the input log has {}", task_.ToString(),
                Describe(asked), Describe(logged));
  }

  std::optional<LogEntry> peeked_;
  LogEntry polls_;                       // What is left of a run of them, or of exchanges with tools.
  std::vector<ToolExchange> exchanges_;  // All of those, once one has been needed.
  // What is left of the last entry of kind kClock, with the next at the back. Other entries may come before it is used
  // up.
  std::vector<ClockReading> readings_;
  std::uint64_t stdin_offset_ = 0;
};

class Recording : public ChainLog {
 public:
  Recording(TaskId task, LogStore& store, World& world) : ChainLog(std::move(task)), store_(store), world_(world) {}

  Result<> Commit() override {
    if (has_unconfirmed_) TRY(tools_->Confirm());
    has_unconfirmed_ = false;
    TRY(CloseClockEntry());
    TRY(CloseToolEntry());
    if (fresh_.empty()) return {};
    TRY(store_.Append(task_, head_, fresh_));
    Pass(fresh_);
    fresh_.clear();
    fresh_bytes_ = 0;
    return {};
  }
  bool has_uncommitted() const override { return !fresh_.empty() || !tool_entry_.empty(); }

 private:
  // Entries are committed early once there are this many bytes of them, which bounds the size of an append.
  static constexpr std::size_t kMaxFreshBytes = 512 << 10;
  // A saved log is read whole.
  static constexpr std::size_t kMaxTotalBytes = 1 << 30;
  static constexpr auto kLongestWaitForStdin = 1s;  // For one request.

  Result<std::optional<LogEntry>> NextInChain() override {
    while (position_ == page_.entries.size()) {
      // Another attempt may have gone on since that page was read, and this one could then never commit.
      if (page_.last && page_.entries.empty()) return std::nullopt;
      page_ = TRY(store_.ReadPage(task_, entries_passed_));
      position_ = 0;
    }
    return std::move(page_.entries[position_++]);
  }

  // An earlier attempt may have run on a host whose clock is ahead of this one's.
  std::chrono::nanoseconds TasksTimeAt(std::chrono::nanoseconds hosts_time) const {
    return std::max(hosts_time, latest_time_);
  }

  Result<LogValue> Beyond(const LogRequest& request) override {
    LogValue value = TRY(world_.Sample(request));
    if (request.kind == LogRequest::Kind::kNow) value.time = TasksTimeAt(value.time);
    TRY(Add(request, value));
    return value;
  }

  Result<ClockReading> LeaseClockBeyond(const EndLease& end_lease) override {
    TRY(LogLeasedReading());
    if (fresh_bytes_ >= kMaxFreshBytes) TRY(Commit());
    latest_time_ = TasksTimeAt(TRY(world_.Sample({.kind = LogRequest::Kind::kNow})).time);
    if (!clock_entry_) {
      TRY(CloseToolEntry());
      const LogEntry entry = EmptyClockEntry(latest_time_);
      TRY(Push(entry.request, entry.value));
      clock_entry_ = {.index = fresh_.size() - 1, .logged_time = latest_time_};
    }
    clock_entry_->leased_time = latest_time_;
    clock_entry_->end_lease = end_lease;
    return ClockReading{latest_time_};
  }

  Result<> LogLeasedReading() {
    if (!clock_entry_ || !clock_entry_->end_lease) return {};
    auto& [index, logged_time, leased_time, end_lease] = *clock_entry_;
    const std::uint64_t repeats = TRY(end_lease());
    end_lease = nullptr;
    const std::size_t bytes_before = SizeOf(fresh_[index]);
    AddReading(leased_time - std::exchange(logged_time, leased_time), repeats, fresh_[index]);
    return Count(SizeOf(fresh_[index]) - bytes_before);
  }

  Result<> CloseClockEntry() {
    TRY(LogLeasedReading());
    clock_entry_.reset();
    return {};
  }

  Result<> UseToolBeyond(ToolUse& use) override {
    const bool needs_tool = !IsStart(use.call.action) && use.call.action != abi::ToolAction::kStop;
    if (needs_tool && !use.source.Has(use.call.tool)) TRY(RepeatEarlierCalls(task_, store_, use));
    use.reply = TRY(use.source.Ask(use.call));
    tools_ = &use.source;
    has_unconfirmed_ = true;
    tool_entry_.Add({use.call, use.reply});
    if (tool_entry_.is_full()) TRY(CloseToolEntry());
    use.logged_bytes = std::exchange(tool_bytes_, 0);
    return fresh_bytes_ >= kMaxFreshBytes ? Commit() : Result<>();
  }

  Result<> CloseToolEntry() {
    if (tool_entry_.empty()) return {};
    const std::size_t bytes_before = total_bytes_;
    const LogEntry entry = TRY(tool_entry_.Take());
    TRY(Push(entry.request, entry.value));
    tool_bytes_ += total_bytes_ - bytes_before;
    return {};
  }

  // That nothing has happened is logged too, so no other attempt can be interrupted where this one was not.
  Result<std::uint64_t> PollBeyond(LogRequest::Kind kind, const Decide& decide) override {
    const LogValue value{.time = std::chrono::nanoseconds(TRY(decide()))};
    TRY(CloseToolEntry());
    if (!fresh_.empty() && fresh_.back().request.kind == kind && fresh_.back().value == value) {
      ++fresh_.back().request.size;
    } else {
      TRY(Add({.kind = kind, .size = 1}, value));
    }
    return value.time.count();
  }

  Result<std::optional<TimeoutMark>> TimeoutBeyond(const DecideTimeout& decide) override {
    const std::optional<TimeoutMark> mark = TRY(decide());
    if (!mark) return mark;
    TRY(CloseClockEntry());  // A replay looks for the mark only once it has used up the readings before it.
    TRY(Add({.kind = LogRequest::Kind::kTimeout,
             .offset = mark->slices,
             .size = mark->slices_at_end ? *mark->slices_at_end + 1 : 0},
            {.time = mark->stops_at_next ? 1ns : 0ns}));
    return mark;
  }

  Result<std::uint64_t> AwaitStdin(std::uint64_t offset, std::chrono::nanoseconds patience) override {
    using Clock = std::chrono::steady_clock;
    const Clock::time_point start = Clock::now();
    // The client may be far away, and a console's model polls in every cycle.
    if (offset < stdin_ready_end_) return 1 + stdin_ready_end_ - offset;
    if (patience <= 0ns && start < next_look_at_stdin_) return 0;
    for (std::chrono::nanoseconds waited{};;) {
      const auto wait = std::chrono::ceil<std::chrono::milliseconds>(
          std::clamp<std::chrono::nanoseconds>(patience - waited, 0ns, kLongestWaitForStdin));
      const LogRequest request{LogRequest::Kind::kPollStdin, {}, offset, static_cast<std::uint64_t>(wait.count())};
      const std::uint64_t answer = TRY(world_.Sample(request)).time.count();
      waited = Clock::now() - start;
      if (answer != 0) stdin_ready_end_ = offset + answer - 1;
      if (answer == 0 && patience <= 0ns)
        next_look_at_stdin_ = start + std::clamp<std::chrono::nanoseconds>(20 * waited, 1ms, 1s);
      if (answer != 0 || waited >= patience) return answer;
      TRY(Commit());  // The run may be aborted while it waits.
    }
  }

  Result<> Add(const LogRequest& request, const LogValue& value) {
    TRY(CloseToolEntry());
    TRY(Push(request, value));
    return fresh_bytes_ >= kMaxFreshBytes ? Commit() : Result<>();
  }

  Result<> Push(const LogRequest& request, const LogValue& value) {
    fresh_.push_back({request, value});
    return Count(SizeOf(fresh_.back()));
  }

  static std::size_t SizeOf(const LogEntry& entry) {
    return sizeof entry + entry.request.name.size() + (entry.value.bytes ? entry.value.bytes->size() : 0);
  }

  Result<> Count(std::size_t size_bytes) {
    fresh_bytes_ += size_bytes;
    total_bytes_ += size_bytes;
    if (total_bytes_ > kMaxTotalBytes) {
      return Fail(ErrorKind::kAbort, "task {} logged over {} GiB; read the clock less often, or use an --input",
                  task_.ToString(), kMaxTotalBytes >> 30);
    }
    return {};
  }

  // The one of `fresh_` that takes leased readings.
  struct ClockEntry {
    std::size_t index = 0;
    std::chrono::nanoseconds logged_time{};  // Of the last that it has.
    // The next, if there is one whose repeats have yet to be counted.
    std::chrono::nanoseconds leased_time{};
    EndLease end_lease;
  };

  LogStore& store_;
  World& world_;
  LogStore::Page page_{.last = false};  // Of what earlier attempts logged.
  std::size_t position_ = 0;
  std::vector<LogEntry> fresh_;
  std::size_t fresh_bytes_ = 0;
  std::size_t total_bytes_ = 0;
  std::optional<ClockEntry> clock_entry_;
  ToolEntryBuilder tool_entry_;  // It follows `fresh_`.
  std::size_t tool_bytes_ = 0;   // See ToolUse::logged_bytes.
  ToolSource* tools_ = nullptr;
  bool has_unconfirmed_ = false;  // A tool has replied since the last commit.
  std::uint64_t stdin_ready_end_ = 0;
  std::chrono::steady_clock::time_point next_look_at_stdin_;
};

class Replaying : public ChainLog {
 public:
  using NextEntry = std::function<Result<std::optional<LogEntry>>()>;

  Replaying(TaskId task, NextEntry next, bool is_rerun, AtEndOfLog at_end = {})
      : ChainLog(std::move(task)), next_(std::move(next)), is_rerun_(is_rerun), at_end_(std::move(at_end)) {}
  Result<> Commit() override { return {}; }

  Result<std::optional<TimeoutMark>> PeekLastMark() override {
    const auto is_last = [](const LogEntry& entry) {
      return entry.request.kind == LogRequest::Kind::kTimeout &&
             (MarkIn(entry).stops_at_next || MarkIn(entry).slices == abi::kNoLimit);
    };
    while (is_rerun_ && (ahead_.empty() || !is_last(ahead_.back()))) {
      std::optional<LogEntry> entry = TRY(next_());
      if (!entry) return std::nullopt;
      ahead_.push_back(*std::move(entry));
    }
    return is_rerun_ ? std::optional(MarkIn(ahead_.back())) : std::nullopt;
  }

 private:
  Result<std::optional<LogEntry>> NextInChain() override {
    if (ahead_.empty()) return next_();
    LogEntry entry = std::move(ahead_.front());
    ahead_.pop_front();
    return entry;
  }
  Result<LogValue> Beyond(const LogRequest& request) override {
    if (at_end_) at_end_(Describe(request));
    return Fail(ErrorKind::kAbort, "task {} asked for {}, which the input log lacks; run it without --input-log",
                task_.ToString(), Describe(request));
  }
  // Only a task that has used up its time needs that entry.
  Result<std::optional<TimeoutMark>> TimeoutBeyond(const DecideTimeout& decide) override {
    if (is_rerun_ && TRY(decide()).value_or(TimeoutMark()).stops_at_next)
      TRY(Beyond({.kind = LogRequest::Kind::kTimeout}));
    return std::nullopt;
  }

  const NextEntry next_;
  const bool is_rerun_;
  const AtEndOfLog at_end_;
  std::deque<LogEntry> ahead_;
};

}  // namespace

Result<LogStore::Page> LogStore::ReadPage(const TaskId& task, std::size_t first) {
  std::vector<LogEntry> chain = TRY(Read(task));
  chain.erase(chain.begin(), chain.begin() + static_cast<std::ptrdiff_t>(std::min(first, chain.size())));
  return Page{std::move(chain)};
}

std::unique_ptr<TaskLog> RecordingLog(TaskId task, LogStore& store, World& world) {
  return std::make_unique<Recording>(std::move(task), store, world);
}

std::unique_ptr<TaskLog> ReplayingLog(TaskId task, const GivenLog& given, AtEndOfLog at_end) {
  auto next = [chain = given.ChainOf(task)]() mutable { return chain.Next(); };
  return std::make_unique<Replaying>(std::move(task), std::move(next), /*is_rerun=*/false, std::move(at_end));
}

std::unique_ptr<TaskLog> RerunLog(TaskId task, const GivenLog& given) {
  auto next = [chain = given.ChainOf(task)]() mutable { return chain.Next(); };
  return std::make_unique<Replaying>(std::move(task), std::move(next), /*is_rerun=*/true);
}

std::unique_ptr<TaskLog> ReplayingLog(TaskId task, LogStore& store) {
  auto next = [task, &store, page = LogStore::Page{.last = false}, first = std::size_t{0},
               position = std::size_t{0}]() mutable -> Result<std::optional<LogEntry>> {
    while (position == page.entries.size()) {
      if (page.last) return std::nullopt;
      page = TRY(store.ReadPage(task, first + position));
      first += std::exchange(position, 0);
    }
    return std::move(page.entries[position++]);
  };
  return std::make_unique<Replaying>(std::move(task), std::move(next), /*is_rerun=*/true);
}

}  // namespace tine
