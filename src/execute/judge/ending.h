// How a part ended. Its runtime or its kernel says that in words, and this is the one place that reads them.
#pragma once

#include "execute/judge/judged_part.h"

namespace tine {

// The runtime ends a reason with this and a number, if that is above 1.
inline constexpr const char* kCountOfErrors = "\nerrors that Verilator counted: ";

struct Ending {
  enum class How : std::uint8_t { kSuccess, kExit, kAbort, kCrash, kTimeout };

  How how = How::kSuccess;
  int status = 0;             // Of an exit.
  std::uint64_t counted = 0;  // Verilator's errors. After an exit or an abort, 0 may stand for 1.

  static Ending Of(const JudgedPart& part);
  bool is_own_choice() const { return how == How::kExit || how == How::kAbort; }
};

// The last that a stream has to say. The lines with which make, pytest or a simulator close any run are passed over.
struct LastWords {
  std::string text;  // Empty if there are none.
  std::uint64_t end_offset = 0;
  bool has_aborted = false;  // Verilator's "Aborting..." follows.
  bool is_remark = false;    // They end a tool's warning, or a shell's note, which no test ends for.
  int status_of_recipe = 0;  // The highest that make gives after them.

  static Result<LastWords> Of(const std::string& log, JudgedFiles& files);
};

bool IsClosingLine(std::string_view line);
// Whether a line has a word such as "failed" or "mismatch", other than to count none.
bool SpeaksOfTrouble(std::string_view line);
// Whether it also says what has gone wrong, as "TEST FAILED" and "3 of 8 cases failed" do not.
bool NamesCause(std::string_view line);

}  // namespace tine
