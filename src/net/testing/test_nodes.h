// For tests that use real sockets and real credentials.
#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

#include "base/check.h"
#include "net/authority.h"
#include "net/deadline.h"
#include "net/tls_transport.h"

namespace tine {

// Only turns a hang into a failure.
inline constexpr std::chrono::seconds kTestPatience{120};

[[nodiscard]] bool Eventually(const auto& condition) {
  for (const Deadline give_up = After(kTestPatience); !condition();) {
    if (Passed(give_up)) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

template <class T>
T Must(Result<T> result) {
  if (!result) ADD_FAILURE() << result.error().message;
  CHECK(result.has_value());
  return *std::move(result);
}

// A scratch folder, an authority, and a loopback address that no other test is using.
class TestNodes {
 public:
  explicit TestNodes(std::uint32_t count) {
    for (std::uint32_t i = 0; i < count; ++i) {
      addresses_.push_back(Port(i));
      Must(authority_.IssueToNode(NodeId{i}, host_, folder_ / ToString(NodeId{i})));
    }
  }
  ~TestNodes() { std::filesystem::remove_all(folder_); }

  const std::filesystem::path& folder() const { return folder_; }
  HostPort Port(unsigned number) const { return {host_, static_cast<std::uint16_t>(17'000 + number)}; }
  const HostPort& address(NodeId node) const { return addresses_[std::to_underlying(node)]; }

  Credentials Node(NodeId node) const { return Must(Credentials::Load(folder_ / ToString(node))); }
  Credentials User(const std::string& name) const {
    Must(authority_.IssueToUser({name}, folder_ / "users" / name));
    return Must(Credentials::Load(folder_ / "users" / name));
  }

  // Not yet started.
  std::unique_ptr<TlsTransport> Open(NodeId node, TransportOptions options = {}) const {
    options.listen = address(node);
    options.nodes = addresses_;
    return Must(TlsTransport::Open(std::move(options), Node(node)));
  }

 private:
  const std::string host_ = RandomLoopbackHost();
  const std::filesystem::path folder_ = std::filesystem::path(testing::TempDir()) / ("tine-" + host_);
  const Authority authority_ = Must(Authority::Create(folder_ / "authority"));
  std::vector<HostPort> addresses_;
};

}  // namespace tine
