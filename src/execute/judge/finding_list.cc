#include "execute/judge/finding_list.h"

#include <algorithm>

#include "execute/judge/sketch.h"

namespace tine {
namespace {

// Of the lines that are waived, and again of those that are not. A run's lead holds them for every test.
constexpr std::size_t kMostLines = 32;
constexpr std::size_t kMostBytesOfLines = 6 << 10;
constexpr std::size_t kMostRemembered = 4096;

}  // namespace

FindingList::FindingList(const JudgedPart& part) : part_(part), waivers_(part.waivers, part.test) {}

std::optional<std::uint32_t> FindingList::FindWaiverOf(const Finding& finding, std::string_view line) {
  if (waivers_.empty()) return std::nullopt;
  const std::string sentence = finding.Sentence();
  const std::string_view bare = std::string_view(finding.text).substr(0, finding.text.find('\n'));
  std::vector<std::uint32_t> places = waivers_.Matching(sentence);
  if (places.empty() && bare != sentence) places = waivers_.Matching(bare);
  if (places.empty() && !line.empty() && line != bare) places = waivers_.Matching(line);
  if (!places.empty()) return places.front();
  if (!part_.failure || (finding.kind != Finding::Kind::kError && finding.kind != Finding::Kind::kFailLine)) {
    return std::nullopt;
  }
  const std::string ending = PrefixOf(part_.part) + part_.failure->substr(0, part_.failure->find('\n'));
  if (!of_ending_alone_) of_ending_alone_ = waivers_.Matching(ending + ", for ");
  for (const std::uint32_t place : waivers_.Matching(fmt::format("{}, for {}", ending, bare))) {
    if (!std::ranges::binary_search(*of_ending_alone_, place)) return waiver_of_ending_ = place;
  }
  return std::nullopt;
}

bool FindingList::HasRoomFor(const Finding& finding) const {
  std::size_t count = 0;
  std::size_t bytes = 0;
  for (const Finding& kept : findings_) {
    if (kept.waiver.has_value() != finding.waiver.has_value()) continue;
    ++count;
    bytes += kept.text.size();
  }
  return count < kMostLines && bytes < kMostBytesOfLines;
}

void FindingList::Add(Finding finding, std::string_view line) {
  finding.part = part_.part;
  if (!finding.file.empty()) finding.text.resize(std::min(finding.text.size(), Finding::kMostTextBytes));
  if (!finding.waiver) finding.waiver = FindWaiverOf(finding, line);
  const std::string sentence = finding.Sentence();
  const std::string waiver = finding.waiver ? std::to_string(*finding.waiver) : "";
  if (sketches_.size() >= kMostRemembered) sketches_.clear();
  if (!sketches_.insert(waiver + " " + SketchOf(sentence)).second) return;

  const bool remembers = causes_.size() < kMostRemembered;
  if (remembers) signatures_.Add(sentence);
  const std::string signature = signatures_.Of(sentence);
  if (remembers && !causes_.insert(waiver + " " + signature).second) return;
  const bool is_new_waiver = finding.waiver && used_waivers_.insert(*finding.waiver).second;
  if (const auto before = part_.lines_before.find(finding.file); before != part_.lines_before.end()) {
    finding.line += before->second;
  }
  const bool is_ending = finding.kind == Finding::Kind::kExit || finding.kind == Finding::Kind::kCrash ||
                         finding.kind == Finding::Kind::kTimeout;
  if (is_ending || HasRoomFor(finding)) {
    findings_.push_back(std::move(finding));
  } else if (is_new_waiver) {  // So that it is not called unneeded.
    findings_.push_back({.kind = Finding::Kind::kMore, .part = part_.part, .waiver = finding.waiver});
  } else if (!finding.waiver) {
    left_out_.insert(signature);
    if (left_out_.size() > kMostRemembered) left_out_.erase(std::prev(left_out_.end()));
  }
}

Findings FindingList::Finish() && {
  if (!left_out_.empty()) {
    findings_.push_back({.kind = Finding::Kind::kMore,
                         .part = part_.part,
                         .text = "more kinds of error than are kept, with the digest " + DigestOf(left_out_)});
  }
  return std::move(findings_);
}

}  // namespace tine
