#include "toolchain/guest/linux/host_paths.h"

#include <algorithm>

#include "abi/user_folder.h"
#include "toolchain/guest/gate.h"

namespace tine::guest {
namespace {

using abi::user_folder::IsWithin;

constexpr std::string_view kOut = "/out", kHost = "/host", kLinked = "/out/.tine-linked";
static_assert(kLinked.substr(kOut.size() + 1) == abi::user_folder::kLinked);

struct Host {
  Host() {
    const PrivateVector<char> answer = TakeAnswer(CallNode(Call::kUserFolder));
    for (std::string_view rest(answer); !rest.empty();) folder_names.emplace_back(TakePart(rest, '\0'));
  }

  PrivateVector<PrivateString> folder_names;  // The first has no links in it.
  PrivateSet<PrivateString> linked_places;
  PrivateMap<PrivateString, PrivateString> links;
};
constinit Lazy<Host> host;

bool IsInLinkedPlace(PrivateString on_host) {
  while (!host->linked_places.contains(on_host)) {
    if (on_host == "/") return false;
    on_host = AbsolutePath(on_host, "..");
  }
  return true;
}

PrivateString PathFor(const PrivateString& on_host) {
  if (std::ranges::count(host->folder_names, on_host) != 0) return PrivateString(kOut);
  if (on_host == "/dev" || on_host == "/proc") return on_host;
  return PrivateString(IsInLinkedPlace(on_host) ? kLinked : kHost).append(on_host == "/" ? "" : on_host);
}

}  // namespace

bool IsStartedDirectly() { return !host->folder_names.empty(); }

PrivateString Step(const PrivateString& at, const PrivateString& part) {
  if (!IsStartedDirectly()) return AbsolutePath(at, part);
  if (IsWithin(at, kHost) || IsWithin(at, kLinked) || (at == kOut && part == "..")) {
    return PathFor(AbsolutePath(HostPathOf(at), part));
  }
  PrivateString next = AbsolutePath(at, part);
  if (IsWithin(next, kOut)) return next;
  const bool is_linked = next != "/" && next != "/tmp" && host->linked_places.contains(next);
  return is_linked || std::ranges::count(host->folder_names, next) != 0 ? PathFor(next) : next;
}

PrivateString TopOfHost() { return PathFor("/"); }

PrivateString HostPathOf(std::string_view path) {
  for (const std::string_view top : {kLinked, kHost}) {
    if (IsWithin(path, top)) return AbsolutePath("/", path.substr(top.size()));
  }
  if (!IsWithin(path, kOut) || !IsStartedDirectly()) return PrivateString(path);
  return AbsolutePath(host->folder_names.front(), StoredNameOf(path));
}

bool IsUsersPath(std::string_view path) {
  return IsWithin(path, kOut) && IsStartedDirectly() && (!IsWithin(path, kLinked) || IsInLinkedPlace(HostPathOf(path)));
}

void AdoptUsersPath(std::string_view path) {
  if (IsWithin(path, kLinked) && !IsUsersPath(path)) AddLinkedPlace(HostPathOf(path));
}

void AddLinkedPlace(std::string_view place) { host->linked_places.emplace(place); }
void AddLinkOnTheWay(std::string_view link, std::string_view target) { host->links[PrivateString(link)] = target; }

bool IsFolderOnTheWay(std::string_view path) {
  if (!IsStartedDirectly()) return false;
  const auto is_below = [folder = HostPathOf(path)](std::string_view place) { return IsWithin(place, folder); };
  return std::ranges::any_of(host->folder_names, is_below) || std::ranges::any_of(host->linked_places, is_below) ||
         std::ranges::any_of(host->links, [&](const auto& link) { return is_below(link.first); });
}

std::string_view LinkOnTheWay(std::string_view path) {
  const auto link = host->links.empty() ? host->links.end() : host->links.find(HostPathOf(path));
  return link == host->links.end() ? std::string_view() : link->second;
}

}  // namespace tine::guest
