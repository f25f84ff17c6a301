#pragma once

#include "abi/tests.h"
#include "execute/judge/judge.h"
#include "execute/task/command_step.h"
#include "execute/task/outbox.h"
#include "execute/task/runner.h"
#include "execute/task/test_list.h"
#include "execute/task/test_text.h"
#include "execute/task/test_window.h"
#include "execute/task/transcriber.h"
#include "execute/task/verdict.h"

namespace tine {

// One task's part in its job's list of tests: none, the root's, a test's, or that of a test's descendant.
class TestPart {
 public:
  TestPart(const RunContext& context, const TaskId& task, OutFiles& files, Transcriber& transcriber)
      : context_(context), task_(task), files_(files), transcriber_(transcriber) {}

  // Finds it in the list. That depends only on the job and the task's id.
  Result<> Find(BlobSource& source);
  // After that, for a step of the test. It must outlive this.
  void Become(const CommandStep& step);
  // For a task that starts from its snapshot.
  Result<> Start();

  const TestList* list() const { return list_; }  // Null if the job has none.
  bool is_test() const { return test_ != nullptr && task_.depth() == 1; }
  bool has_steps() const { return is_test() && (setup_->before || setup_->after); }
  const std::string& name() const { return test_->name; }
  bool sums_coverage() const { return list_ != nullptr && test_ == nullptr && !task_.is_root(); }

  // A test's descendants have these from the test, and a root that boots has the list's top's.
  abi::Test Describe() const;
  const TestSetup& setup() const;
  std::vector<const FileSet*> FileSets() const;
  std::span<const Waiver> waivers() const { return list_->WaiversOf(setup()); }
  // These are as abi::Call::kArguments, kEnvironment and kSeededTexts answer.
  std::vector<std::string> Arguments() const { return FillInSeed(WrittenArguments()); }
  std::vector<std::string> Environment() const { return FillInSeed(WrittenEnvironment()); }
  std::vector<std::string> SeededTexts() const;

  // Puts its seed for each "{seed}".
  std::vector<std::string> FillInSeed(std::vector<std::string> texts) const;

  // For one that the task has given. Returns whether the transcript has changed.
  bool AddWarning(abi::Warn::Kind kind, std::string text);

  // What the task's random numbers are made from. Within a test, it has the test's name in place of its id.
  Hash RandomSource(std::uint64_t calls) const;

  // Throws TaskFault when the task passes its limit.
  Result<> AddOwnText(abi::Stream stream, ByteView text);

  // For a test's pieces of text that are about to be added in another order.
  Result<> NoteOrder(std::span<const OutboxContents::Text> texts);

  // For what its children send to that stream.
  Transcriber::Route RouteTo(abi::Stream stream) const;

  // Its reason, if its `timeout` has stopped it at that count of ticks or of calls.
  std::string DescribeTimeout(std::string_view unit, std::uint64_t count) const;

  // Judging can take minutes, and keeps neither a look nor a stop waiting. `window` may be null. `viewer` finds the
  // text where it was while the test ran.
  void WatchWhileJudged(TestWindow* window, TestWindow::Viewer viewer, std::stop_token stop);
  // Once the attempt has failed, perhaps while it was judged: its files are as the test left them.
  void StopJudging() { text_.TakeBackAnyOutputs(); }

  // What a bench that has ended has against it, whatever its `after` may add.
  Result<Judgement> FindErrors(const TaskResult& result, TaskBlobs& blobs);
  void set_lines_before(LineCounts lines) { lines_before_ = std::move(lines); }  // See TestLogs.
  void set_files_of_before(TestLogs::EarlierFiles files) { of_before_ = std::move(files); }
  void set_given_bytes(ByteCounts given) { given_bytes_ = std::move(given); }
  void set_objections(std::vector<JudgedPart::Objection> objections) { objections_ = std::move(objections); }
  // Whether its test has a `pass` or an `expect`, even if this part is not to meet that.
  bool HasOwnEvidence() const;
  bool Excuses(const std::string& line) const;
  std::uint64_t rules_version() const { return context_.program->descriptor().rules_version; }

  // For a test that has ended, a bench or a command: makes `result` its verdict, with its text and files in its folder.
  // `judged` is of its parts that have been judged already.
  Result<> Conclude(TaskResult& result, TaskBlobs& blobs, Judgement judged = {});

 private:
  Result<JudgedPart> PartThatEnded(const TaskResult& result);
  TestLogs Logs() const;
  // Null if it was given no file of that name.
  const FileRef* FindGiven(const std::string& name) const;
  // `moved` is from TestText::MakeOutputs.
  Result<> WhileJudged(std::span<const std::pair<std::string, std::string>> moved);
  std::vector<std::string> WrittenArguments() const;
  std::vector<std::string> WrittenEnvironment() const;

  const RunContext& context_;
  const TaskId& task_;
  OutFiles& files_;
  Transcriber& transcriber_;
  TestText text_{files_};
  const TestList* list_ = nullptr;
  const ListedTest* test_ = nullptr;
  const TestSetup* setup_ = nullptr;
  std::uint32_t seed_ = 0;
  std::string_view step_;  // Its name, if this is for one.
  LineCounts lines_before_;
  TestLogs::EarlierFiles of_before_;
  ByteCounts given_bytes_;
  std::vector<JudgedPart::Objection> objections_;
  TestWindow* window_ = nullptr;
  TestWindow::Viewer viewer_;
  std::stop_token stop_;
};

}  // namespace tine
