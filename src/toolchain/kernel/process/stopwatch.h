// Work moves the clock only while its ticks are counted, and counting slows it. So work is counted only where a program
// may be timing it, which is after a reading of the clock. See journal/time-of-work.md.
#pragma once

#include "toolchain/kernel/core/clock.h"

namespace tine::kernel {

// Decides how to time the work from each reading of one program to its next, which is a lap.
//
// A survey counts whole laps. Between surveys only the start of each lap is counted, and one that outlasts that is
// taken to be as long as the survey's were. So a simulator that dates each line of its log runs at nearly its own
// speed.
class Stopwatch {
 public:
  // `work` is the time of all the test's work so far.
  void Read(Nanoseconds work);
  // If its laps have been too brief to tell how long a program runs, this one is counted whole. False otherwise.
  bool SurveyIfBrief();

  // The work until then is to be counted. `is_quiet` says that the test has only computed since the reading.
  Nanoseconds CountsUntil(bool is_quiet) const { return read_at_ + (is_quiet || is_surveying_ ? Reach() : Probe()); }
  // Where the lap is taken to end, if it outlasts that.
  Nanoseconds GuessOfEnd() const { return read_at_ + usual_lap_; }

 private:
  Nanoseconds Reach() const;
  Nanoseconds Probe() const { return usual_lap_ / thinning_; }
  void BeginSurvey();
  void Survey(Nanoseconds lap);

  Nanoseconds read_at_ = kNever;
  bool is_surveying_ = true;
  Nanoseconds usual_lap_ = 0;
  std::uint64_t thinning_ = 1;  // Between surveys, one part in so many is counted.
  // Of the last survey. Between surveys, `counted_` goes down again.
  Nanoseconds counted_ = 0;
  double squares_ = 0;
  std::uint64_t laps_ = 0;
};

// The running thread is about to be told the time, by any clock.
void NoteReadingOfClock();
// It begins a call that does more than manage its memory.
void NoteOtherCall();
// It starts a program, which its ancestors may be timing.
void NoteStartOfProgram();
// So much of the coming work is to be counted, whoever reads the clock.
void CountWorkFor(Nanoseconds time);

// How much more work is to be counted, even if its thread is alone.
Nanoseconds TimeToCount();
void NoteWork(Nanoseconds time);
// Before a thread runs with no count. Gives the time that this is taken to cost, which is 0 until a reading has come
// again.
Nanoseconds BeginUncountedWork();
// The clock as it stood at the last such.
Nanoseconds LastUncountedWork();

}  // namespace tine::kernel
