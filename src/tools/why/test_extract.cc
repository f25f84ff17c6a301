#include "tools/why/test_extract.h"

#include "abi/withheld_file.h"
#include "base/quoted.h"
#include "tools/client/local_world.h"
#include "tools/why/blanked_images.h"

namespace tine {
namespace {

FileSet OutputsOf(const TestCase& test, const RunRecord& record) {
  const std::string folder = test.name + "/";
  FileSet files;
  for (auto file = record.files.lower_bound(folder); file != record.files.end() && file->first.starts_with(folder);)
    files.insert(*file++);
  return files;
}

}  // namespace

Result<RunId> MakeRunOfOneTest(RunService& keeper, RunId run, const std::string& test, RunService& home,
                               const std::stop_token& stop) {
  const std::shared_ptr<const SavedJob> saved = TRY(SavedJob::Read(keeper, run));
  const TestCase recorded = TRY(saved->Find(test));
  TRY(saved->CheckHasList());
  if (recorded.is_pending || recorded.error) {
    return Fail(ErrorKind::kBadInput, "the test {} has no verdict; leave out --task, or use `tine rerun`",
                Quoted(recorded.name));
  }
  SavedJob blanked =
      TRY(BlankOtherTestsFiles(*saved, recorded.task.number(), *TRY(keeper.OpenBlobs(saved->manifest)), home));
  RerunJob rerun = RerunJob::Of(std::make_shared<const SavedJob>(std::move(blanked)), recorded);
  TRY(rerun.TakeInputLog(keeper));
  const RunSpec& whole = saved->manifest.spec;
  const RunId made = TRY(rerun.Submit(keeper, home,
                                      {.name = whole.name,
                                       .user = whole.user,
                                       .submit_time = whole.submit_time,
                                       .attended = true,
                                       .choice = ChoiceOf(recorded),
                                       .labels = whole.labels}));
  const RunRecord record = TRY(home.Wait(made, {.world = TRY(OpenLocalWorld({})), .stop = stop})).record;
  if (!IsAnswer(record.status))
    return Fail(ErrorKind::kAbort, "the test could not be run by itself: {}", record.reason);
  const TestCase again = TRY(SavedJob::Read(home, made))->tests.front();
  for (const Finding& finding : again.findings) {
    if (finding.text.contains(abi::kIsWithheld)) return Fail(ErrorKind::kAbort, "{}; leave out --task", finding.text);
  }
  if (again.verdict() == recorded.verdict() && OutputsOf(again, record) == OutputsOf(recorded, saved->manifest.record))
    return made;
  return Fail(ErrorKind::kAbort, "by itself, the test {} does not do what it did in the run; leave out --task",
              Quoted(recorded.name));
}

}  // namespace tine
