#include "execute/judge/finding_list.h"

#include <algorithm>
#include <cctype>

#include "base/hash.h"
#include "execute/judge/simulator_error.h"

namespace tine {
namespace {

// Of the lines that are waived, and again of those that are not. A run's lead holds them for every test.
constexpr std::size_t kMostLines = 32;
constexpr std::size_t kMostBytesOfLines = 6 << 10;
constexpr std::size_t kMostRemembered = 4096;

bool IsAmong(char letter, std::string_view letters) { return letters.contains(letter); }
bool IsDigit(char letter) { return letter >= '0' && letter <= '9'; }

// Two lines with one sketch have one signature, which costs a hundred times as much. It drops each word that is a
// decimal or hexadecimal number, unless that may be the number of a source line.
std::string SketchOf(std::string_view text) {
  std::string sketch;
  for (std::size_t begin = 0; begin < text.size();) {
    std::size_t end = begin;
    while (end < text.size() && (std::isalnum(static_cast<unsigned char>(text[end])) != 0 || text[end] == '_')) ++end;
    const std::string_view word = text.substr(begin, std::max(end, begin + 1) - begin);
    const bool is_number = std::ranges::any_of(word, IsDigit) &&
                           word.find_first_not_of("0123456789abcdefABCDEFx") == std::string_view::npos &&
                           (!word.contains('x') || word.starts_with("0x"));
    sketch += is_number && (begin == 0 || !IsAmong(text[begin - 1], ":(")) ? "#" : word;
    begin += word.size();
  }
  return sketch;
}

// In letters that no signature takes for a number.
std::string DigestOf(const std::set<std::string>& signatures) {
  constexpr std::size_t kLetters = 12;
  const Hash hash = HashValues("findings", std::vector(signatures.begin(), signatures.end()));
  std::string digest;
  for (std::size_t i = 0; i < kLetters; ++i) digest += static_cast<char>('g' + (hash.bytes[i] % 16));
  return digest;
}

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
