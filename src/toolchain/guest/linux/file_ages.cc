#include "toolchain/guest/linux/file_ages.h"

#include <algorithm>

#include "abi/passed_names.h"
#include "toolchain/guest/linux/attributes.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

using abi::PassedName;

// A program that asks for the time, and gives it to a file, may have lost the fraction of a second.
constexpr std::time_t kSecondsOfNow = 2;
// Each file's time reads as zero, so a time that is this near to it was computed from a file's. The node refuses zero.
constexpr std::time_t kSecondsOf1970 = 365L * 24 * 3600;
constexpr std::time_t kLastSecond = 9'000'000'000;  // Its nanoseconds fit in 63 bits.

struct Age {
  std::uint64_t order = 0;
  PrivateString date;
  bool is_inherited = false;
};

struct Ages {
  std::uint64_t count = 0;
  PrivateMap<PrivateString, Age> by_path;
};
constinit Lazy<Ages> ages;

void Date(std::string_view path, std::string_view date) {
  if (!ages.made()) return;
  auto found = ages->by_path.find(path);
  if (found == ages->by_path.end()) found = ages->by_path.emplace(path, Age()).first;
  found->second = {++ages->count, PrivateString(date)};
}

}  // namespace

void KeepAges(bool are_kept) {
  if (!are_kept) ages = {};
  if (are_kept) ++ages->count;
}

void DateNow(std::string_view path) { Date(path, PassedName::kNext); }

void DateAt(std::string_view path, timespec time) {
  if (!ages.made()) return;
  const std::time_t now = TimeNow().tv_sec;
  if (time.tv_sec <= now && time.tv_sec >= now - kSecondsOfNow) return DateNow(path);
  if (time.tv_sec < kSecondsOf1970) time = {};
  const PrivateString ns =
      NumberText(std::clamp<std::time_t>(time.tv_sec, 0, kLastSecond) * 1'000'000'000 + time.tv_nsec);
  Date(path, time.tv_sec < now ? PassedName::kPast + ns : ns);
}

void KeepDate(std::string_view path) {
  if (ages.made() && !ages->by_path.contains(path)) Date(path, path);
}

void MoveDate(std::string_view from, std::string_view to) {
  if (!ages.made()) return;
  KeepDate(from);
  Age age = std::move(ages->by_path.extract(ages->by_path.find(from)).mapped());
  age.is_inherited = false;
  ages->by_path[PrivateString(to)] = std::move(age);
}

void InheritAges() {
  if (!ages.made()) return;
  for (auto& [path, age] : ages->by_path) age.is_inherited = true;
}

PrivateVector<char> NewDates() {
  if (!ages.made()) return {};
  // Those that name another's date come first, before that is replaced.
  PrivateMap<std::pair<bool, std::uint64_t>, PassedName> in_order;
  for (const auto& [path, age] : ages->by_path) {
    if (!path.starts_with("/out/") || (age.is_inherited && !task.is_root())) continue;
    in_order[{!age.date.starts_with('/'), age.order}] = {PassedName::Kind::kDated, path, age.date};
  }
  PrivateString text;
  for (const auto& [order, name] : in_order) name.AppendTo(text);
  return {text.begin(), text.end()};
}

void AdoptDates(std::string_view dates) {
  while (const std::optional<PassedName> name = PassedName::TakeFrom(dates)) {
    name->target == name->path ? KeepDate(name->path) : Date(name->path, name->target);
  }
}

}  // namespace tine::guest
