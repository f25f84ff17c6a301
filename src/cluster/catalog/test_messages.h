// The requests about one test of a list whose run is going on. See journal/live-tests.md.
#pragma once

#include "base/ids.h"
#include "net/user.h"
#include "runs/run/test_logs.h"
#include "runs/run/test_request.h"

namespace tine {

// To the lead: the text of test 0.`number`, if it has ended. It is in the lead's vault.
struct ShowTest {
  using Reply = std::optional<TestLogs>;
  RunId run{};
  std::uint32_t number = 0;
  std::optional<User> asker;
  TINE_FIELDS(run, number)
  TINE_ADDED_FIELDS(asker)
  bool Valid() const { return number < TaskId::kSecondTry; }
};

// To the lead.
struct AskOfTest {
  using Reply = TestReply;
  RunId run{};
  TestRequest request;
  std::optional<User> asker;
  TINE_FIELDS(run, request, asker)
  TINE_ADDED_FIELDS()
};

// From the lead, to a worker: see Engine::LookAtTests.
struct LookAtTests {
  using Reply = ViewsOfTests;
  RunId run{};
  std::optional<std::uint32_t> only;
  TestLook look;
  TINE_FIELDS(run, only, look)
  TINE_ADDED_FIELDS()
};

}  // namespace tine
