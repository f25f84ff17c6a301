// What the parts of a test that has steps tell each other of the file system, besides the contents of files.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace tine::abi {

// It is encoded as its kind, its path, a NUL, its target and a NUL.
struct PassedName {
  enum class Kind : char {
    kGone = '-',  // Each name in a folder that has gone has a change of its own. Another change may use the name again.
    kFolder = 'd',
    kLink = 'l',
    kLeadsTo = '>',   // The path is a link, and the target is the own path of the file that it led to as a step ended.
    kHardLink = 'h',  // The file has another name too. The target is the one that it had first.
    kDated = 't',     // A file's time, which replaces any earlier one: see below.
    // These three come only with command::kTellsOfTree.
    kMode = 'm',  // The permissions of a file or a folder, in octal.
    kHole = 'o',  // Whole pages of a file: the first offset and the last plus one, with a space between.
    // The path leads, by a link, to the folder whose outputs are named as if it were at the target.
    kLinkedFolder = 'f',
  };
  // Later than the images and than each kDated before it; and as late as the last such. Any other date is nanoseconds
  // since 1970, no later than the images if they follow kPast; or the path that the file had when the bench began.
  static constexpr std::string_view kNext = "+", kSame = "=";
  static constexpr char kPast = '<';

  Kind kind{};
  std::string_view path;    // Absolute.
  std::string_view target;  // Empty for kGone and kFolder.

  // Of a kMode.
  std::uint16_t mode() const {
    std::uint16_t mode = 0;
    for (const char digit : target) mode = (mode << 3 | (digit & 7)) & 07777;
    return mode;
  }
  static std::array<char, 4> TargetOfMode(unsigned mode) {
    const auto digit = [mode](int shift) { return static_cast<char>('0' + (mode >> shift & 7)); };
    return {digit(9), digit(6), digit(3), digit(0)};
  }

  void AppendTo(auto& text) const {
    text.push_back(static_cast<char>(kind));
    text.append(path).push_back('\0');
    text.append(target).push_back('\0');
  }

  // Removes it from the start of `text`. Nothing, if that does not start with one.
  static std::optional<PassedName> TakeFrom(std::string_view& text) {
    const std::size_t middle = text.find('\0');
    const std::size_t end = text.find('\0', middle + 1);
    if (middle == 0 || end == std::string_view::npos) return std::nullopt;
    const PassedName change = {static_cast<Kind>(text[0]), text.substr(1, middle - 1),
                               text.substr(middle + 1, end - middle - 1)};
    const bool has_target = change.kind == Kind::kLink || change.kind == Kind::kLeadsTo ||
                            change.kind == Kind::kHardLink || change.kind == Kind::kDated ||
                            change.kind == Kind::kMode || change.kind == Kind::kHole ||
                            change.kind == Kind::kLinkedFolder;
    const bool is_known = change.kind == Kind::kGone || change.kind == Kind::kFolder || has_target;
    if (!is_known || !change.path.starts_with('/') || change.target.empty() == has_target) {
      return std::nullopt;
    }
    text.remove_prefix(end + 1);
    return change;
  }
};

// The copy for a step's link is an output below this folder if the step did not write the file. So it is no evidence.
inline constexpr std::string_view kCopiesOfOldFiles = "/proc";

// A scratch file that only a bench with steps has: changes below /out. It starts with those of `before`. If the bench
// passes, it leaves all that then hold.
inline constexpr std::string_view kPassedNamesFile = "/passed-names";

}  // namespace tine::abi
