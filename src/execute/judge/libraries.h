// The verification libraries that end a simulation with a report of their own: OSVVM, UVVM, SVUnit and UVM. Their
// simulators exit with 0 whatever that says, or if it never comes.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tine {

// It is shown each line of a test's text, and then of each of its logs.
class LibraryReports {
 public:
  struct Line {
    std::string file;
    std::uint64_t number = 0;
    std::uint64_t end_offset = 0;
    std::string text;
  };

  void See(const std::string& file, std::uint64_t number, std::uint64_t end_offset, std::string_view text);

  // The errors that no report of success has followed. A report of failure is among them only if none came before it.
  std::vector<Line> Errors() const;
  // A sentence for each library that began a simulation, and gave no report of it.
  std::vector<std::string> Unreported() const;

 private:
  static constexpr std::size_t kLibraries = 4;
  static constexpr std::size_t kMostErrors = 10'000;

  struct State {
    bool has_spoken = false;
    bool has_worked = false;
    bool has_reported = false;
    std::uint64_t starts = 0;  // In this file, as are the next two.
    std::uint64_t reports = 0;
    std::vector<Line> pending;      // Its report may yet say that these were expected.
    std::uint64_t most_starts = 0;  // In any one file, since a log may repeat the text.
    std::uint64_t most_reports = 0;
    int lines_to_join = 0;  // Of the last error, which has its message in those.
  };

  void SeeOf(std::size_t library, const Line& place, std::string_view text);
  void Settle(State& state);

  std::string file_;
  std::array<State, kLibraries> states_;
  std::vector<Line> errors_;
};

}  // namespace tine
