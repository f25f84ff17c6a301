#include "execute/task/line_search.h"

#include <re2/re2.h>

#include "execute/task/simulator_error.h"

namespace tine {
namespace {

constexpr std::size_t kMostBytesShown = 1000;
constexpr std::size_t kMostBytesShownBefore = 500;

std::unique_ptr<const RE2> Compile(const std::optional<std::string>& pattern) {
  return pattern ? std::make_unique<const RE2>(*pattern, RE2::Quiet) : nullptr;
}

}  // namespace

LineSearch::LineSearch(const std::optional<std::string>& pass, const std::optional<std::string>& fail)
    : pass_(Compile(pass)), fail_(Compile(fail)) {}

LineSearch::~LineSearch() = default;

void LineSearch::BeginFile(std::string name) {
  file_ = std::move(name);
  line_number_ = 1;
}

void LineSearch::Add(std::string_view text) {
  for (std::size_t end = text.find('\n'); end != std::string_view::npos && !is_decided(); end = text.find('\n')) {
    EndLine(unended_.empty() ? text.substr(0, end) : std::string_view(unended_.append(text, 0, end)));
    text.remove_prefix(end + 1);
  }
  if (is_decided()) return;
  unended_ += text;
  if (unended_.size() <= kMostLineBytes) return;
  Search(unended_, /*ends_line=*/false);
  unended_.erase(0, unended_.size() - kMostLineBytes / 8);
  has_lost_start_ = true;
}

void LineSearch::EndFile() {
  if (!unended_.empty() && !is_decided()) EndLine(unended_);
}

void LineSearch::EndLine(std::string_view line) {
  if (line.ends_with('\r')) line.remove_suffix(1);
  Search(line, /*ends_line=*/true);
  ++line_number_;
  unended_.clear();
  has_lost_start_ = false;
}

void LineSearch::Search(std::string_view part, bool ends_line) {
  const auto found = [&](std::string_view text) {
    return Line{.file = file_, .number = line_number_, .text = std::string(text.substr(0, kMostBytesShown))};
  };
  if (const std::string_view error = has_lost_start_ ? "" : SimulatorErrorIn(part); !error.empty()) {
    findings_.simulator_error = found(error);
  }

  // A byte is left out at each edge that is not the line's, so that ^ and $ do not match there.
  const auto matches = [&](const RE2& pattern, re2::StringPiece* match = nullptr) {
    return pattern.Match(part, has_lost_start_ ? 1 : 0, part.size() - (ends_line ? 0 : 1), RE2::UNANCHORED, match,
                         match != nullptr ? 1 : 0);
  };
  if (pass_ && !findings_.has_pass) findings_.has_pass = matches(*pass_);
  if (re2::StringPiece match; fail_ && !findings_.fail && matches(*fail_) && matches(*fail_, &match)) {
    const auto before = static_cast<std::size_t>(match.data() - part.data());
    findings_.fail = found(part.substr(before - std::min(before, kMostBytesShownBefore)));
  }
}

}  // namespace tine
