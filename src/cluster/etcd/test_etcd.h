#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <vector>

#include "cluster/etcd/client.h"
#include "cluster/etcd/member.h"
#include "net/testing/test_nodes.h"

namespace tine::etcd {

// A real etcd for tests. Node i runs member i; the node after the last is for clients. All begin stopped.
class TestEtcd {
 public:
  explicit TestEtcd(std::uint32_t members) : nodes_(members + 1), running_(members) {
    for (std::uint32_t i = 0; i < members; ++i) {
      addresses_.push_back({NodeId{i}, nodes_.Port(100 + i), nodes_.Port(200 + i)});
    }
  }

  void Start(std::uint32_t i, std::uint64_t generation = 0) {
    Running& node = *(running_[i] = std::make_unique<Running>());
    node.transport = nodes_.Open(NodeId{i});
    node.member = Must(Member::Open(
        {addresses_, i, addresses_[i].peer.host, folder(i), nodes_.Node(NodeId{i}), generation}, *node.transport));
    node.transport->Listen(Channel::kEtcd, [&node](NodeId from, const Bytes& message) {
      if (!node.is_deaf) node.member->OnMessage(from, message);
    });
    node.transport->Start();
    node.member->Start();
  }
  void Stop(std::uint32_t i) { running_[i].reset(); }
  // To the other members' nodes. Its etcd still hears theirs.
  void SetDeaf(std::uint32_t i, bool is_deaf) { running_[i]->is_deaf = is_deaf; }

  // Starts those that are stopped, and waits until all vote.
  void StartAll() {
    for (std::uint32_t i = 0; i < running_.size(); ++i) {
      if (!running_[i]) Start(i);
    }
    for (std::uint32_t i = 0; i < running_.size(); ++i) CHECK(Eventually([&] { return voting(i); }));
  }

  Member& member(std::uint32_t i) { return *running_[i]->member; }
  bool voting(std::uint32_t i) const { return running_[i]->member->voting(); }
  std::filesystem::path folder(std::uint32_t i) const { return nodes_.folder() / fmt::format("etcd{}", i); }
  const TestNodes& nodes() const { return nodes_; }
  const std::vector<MemberAddress>& addresses() const { return addresses_; }

  Credentials ClientCredentials() const { return nodes_.Node(NodeId(running_.size())); }
  // It talks to member 0 first.
  Client NewClient() const { return {addresses_, ClientCredentials(), kTestPatience}; }

 private:
  struct Running {
    ~Running() {
      member->Stop();
      transport->Stop();
    }
    std::unique_ptr<TlsTransport> transport;
    std::unique_ptr<Member> member;
    std::atomic<bool> is_deaf = false;
  };

  TestNodes nodes_;
  std::vector<MemberAddress> addresses_;
  std::vector<std::unique_ptr<Running>> running_;
};

// Keeps a copy of the keys under a prefix.
class Mirror {
 public:
  using Keys = std::map<std::string, std::string>;

  Mirror(KeyValueStore& store, std::string prefix)
      : watch_(store.WatchPrefix(std::move(prefix), [this](const Changes& changes) { Apply(changes); })) {}

  [[nodiscard]] bool Becomes(const Keys& expected) {
    return Eventually([&] {
      const std::lock_guard lock(mutex_);
      return resets_ > 0 && keys_ == expected;
    });
  }
  int resets() const { return resets_; }

 private:
  void Apply(const Changes& changes) {
    const std::lock_guard lock(mutex_);
    if (changes.reset) keys_.clear(), ++resets_;
    for (const Entry& entry : changes.written) keys_[entry.key] = entry.value;
    for (const std::string& key : changes.deleted) keys_.erase(key);
  }

  std::mutex mutex_;
  Keys keys_;
  std::atomic<int> resets_ = 0;
  std::unique_ptr<Watch> watch_;
};

// A write may fail while etcd elects a leader.
inline void PutSurely(KeyValueStore& store, const std::string& key, const std::string& value) {
  CHECK(Eventually([&] { return store.Commit({.then = {Put{key, value}}}).has_value(); }));
}

}  // namespace tine::etcd
