// What a client can ask about one test of a list whose run is going on.
#pragma once

#include <optional>

#include "base/task_id.h"
#include "execute/task/test_view.h"

namespace tine {

struct TestRequest {
  enum class Kind : std::uint8_t { kLook, kCancel, kInputLog, kLast = kInputLog };
  static constexpr std::size_t kMostUserBytes = 256;

  Kind kind = Kind::kLook;
  std::uint32_t number = 0;  // k, for task 0.k.
  TestLook look;             // kLook.
  std::string user;          // kCancel. A cluster sets it, but for its administrator.
  TINE_FIELDS(kind, number, look, user)
  TINE_ADDED_FIELDS()
  // A parting look stops a command, so it is not for those who may only read.
  bool Valid() const {
    return number < TaskId::kSecondTry && look.kind < TestLook::Kind::kParting && user.size() <= kMostUserBytes;
  }
};

struct TestReply {
  std::optional<ViewOfTest> view;  // kLook. Nothing, if no attempt at the test can be seen just now.
  bool has_ended = false;          // kLook: the view is of the files that it left. Only kOnward gives such a view.
  bool is_cancelled = false;       // kCancel: the run's input log safely has that. Otherwise the test had ended.
  Bytes input_log;  // kInputLog: the file of an InputLog, with all that the test and the root have logged.
  TINE_FIELDS(view, has_ended, is_cancelled, input_log)
  TINE_ADDED_FIELDS()
};

}  // namespace tine
