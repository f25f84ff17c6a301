// JUnit XML that Jenkins's junit-10.xsd accepts, and that is under the 30 MB which GitLab reads. See journal/junit.md.
#pragma once

#include <ostream>

#include "tools/report/fair_shares.h"
#include "tools/report/test_cases.h"

namespace tine {

inline constexpr std::string_view kJunitStart = "<?xml version=\"1.0\"?>\n<testsuites>\n";

// One run. It only refers to its parts.
struct JunitSuite {
  const Manifest& manifest;
  const std::string& name;  // Empty for the run's id.
  const TestCases& cases;
  std::string_view cluster_flag;  // It ends the commands that the report suggests.
};

// Each suite is first measured, and then written, so only one need be in memory. The room goes first to the cases that
// did not pass, then to those that did, to the reasons, to the text of those that did not pass, and to the other text.
class JunitReport {
 public:
  static constexpr std::uint64_t kMostBytes = 29'500'000;

  void Measure(const JunitSuite& suite);

  // The errors are those of `blobs`: the caller must look at `xml` itself.
  void Begin(std::ostream& xml);
  Result<> Write(const JunitSuite& suite, BlobSource& blobs, std::ostream& xml);
  static void End(std::ostream& xml);

 private:
  // For the cases that passed, or for the others.
  struct Room {
    std::uint64_t case_bytes = 0;  // Without text, and with only the start of a reason. First wanted, and then left.
    FairShares texts;
  };

  Room& RoomFor(const TestCase& test) { return test.is_green() ? passed_ : others_; }

  std::uint64_t suite_bytes_ = 0;
  Room passed_, others_;
  FairShares rests_of_reasons_;
  std::uint64_t spare_bytes_ = 0;  // For what escapes add to texts.
};

}  // namespace tine
