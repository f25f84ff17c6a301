// The page, and the JSON that it asks for. It only reads, and only what its viewer may.
//
//   /                              the page; beside it, its other files
//   /api/viewer                    who is looking, and who serves them
//   /api/night/AGE                 the runs since then, and their failures in groups
//   /api/nodes
//   /api/run/RUN                   see run_views.h for these
//   /api/steps/RUN/SKIP            and /api/failed-steps/RUN/SKIP
//   /api/text/RUN/TASK
//   /api/test/RUN/TASK
//   /api/verbs/RUN/TASK
//   /api/task/RUN/NAME             the id of the test whose name has those bytes, in hexadecimal
//   /api/wave/RUN/...              only whether the viewer may have it; see waveforms.h
//
// `tine dashboard` adds /api/why/RUN/TASK; see inquiries.h. It adds /api/coverage/ too.
#pragma once

#include <mutex>

#include "net/deadline.h"
#include "tools/client/run_service.h"
#include "tools/dashboard/http.h"
#include "tools/dashboard/test_views.h"
#include "tools/report/json.h"

namespace tine {

// For one viewer. Thread-safe. The caller has checked the viewer's credential.
class Site {
 public:
  struct Viewer {
    std::string user;
    std::string server;
  };

  HttpResponse Get(std::string_view path, const Viewer& viewer, RunService& service);

 private:
  // An answer that troubles etcd or every node. However many are looking, it is made about a tenth of the time.
  template <class T>
  class Shared {
   public:
    Result<T> Get(const std::function<Result<T>()>& make);
    // One that was begun after this call, even if that means waiting a little.
    Result<T> GetCurrent(const std::function<Result<T>()>& make);

   private:
    std::mutex mutex_;
    Deadline begun_;
    Deadline stale_;
    T value_;
  };

  Result<Json> Api(std::span<const std::string> words, const Viewer& viewer, RunService& service);
  Result<Json> Night(std::string_view age, RunService& service);
  Result<Json> Nodes(RunService& service);

  Shared<std::vector<RunSummary>> runs_;
  Shared<std::vector<RunSummary>> last_weeks_runs_;
  Shared<std::vector<SurveyedNode>> nodes_;
  NightOfTests tests_;
  static inline std::mutex one_run_at_a_time_;  // A large one takes megabytes, out of the node's budget.
};

}  // namespace tine
