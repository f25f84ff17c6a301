#pragma once

#include "data/store/file.h"

namespace tine {

// The whole text of a listed test that has ended.
struct TestLogs {
  FileRef stdout_text;
  FileRef stderr_text;
  TINE_FIELDS(stdout_text, stderr_text)
};

}  // namespace tine
