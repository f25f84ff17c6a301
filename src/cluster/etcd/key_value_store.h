// What Tine needs of etcd: ordered keys, transactions, leases and watches. Keys and values are any bytes.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"

namespace tine::etcd {

using Revision = std::int64_t;  // Rises with each transaction that writes.
enum class LeaseId : std::int64_t { kNone = 0 };

struct Entry {
  std::string key;
  std::string value;
  Revision created = 0;
  Revision modified = 0;
  // What was found, if it failed a SealedStore's checksum. Then `value` is empty, and `key` may be wrong too.
  std::optional<std::string> damaged;
  bool operator==(const Entry&) const = default;
};

// Holds if `key` was last written at `modified`; or, for 0, if there is no such key.
struct Unchanged {
  std::string key;
  Revision modified = 0;
};

struct Get {
  std::string key;
  bool prefix = false;  // Every key that starts with `key`.
  // Of those, only the ones in which what follows `key` is no less than `from`; and the first `limit`, unless that is
  // 0.
  std::string from;
  std::size_t limit = 0;
  Revision modified_after = 0;  // Older ones are left out, and do not count against `limit`.
};
struct Put {
  std::string key;
  std::string value;
  LeaseId lease = LeaseId::kNone;  // The key goes when the lease does.
};
struct Delete {
  std::string key;
  bool prefix = false;
};
using Operation = std::variant<Get, Put, Delete>;

// Atomic and linearizable. It may write a key only once, and each list holds at most kMaxOperations.
struct Transaction {
  static constexpr std::size_t kMaxOperations = 128;  // etcd's default, which a site's may have.

  std::vector<Unchanged> conditions;
  std::vector<Operation> then;
  std::vector<Operation> otherwise;
};

struct Outcome {
  bool succeeded = false;      // Every condition held.
  Revision revision = 0;       // The store's afterwards; so `modified` of whatever was put.
  std::vector<Entry> entries;  // What the Gets found, one after another, each in key order.
  std::uint64_t cluster = 0;   // etcd's own id.
};

// News of the keys under a watched prefix. No key is named twice.
struct Changes {
  bool reset = false;  // `written` is all there is: forget the rest. So it is at first, and whenever history was lost.
  Revision revision = 0;
  std::vector<Entry> written;
  std::vector<std::string> deleted;
};

// Destroying it waits for its handler to return, and ends the calls.
class Watch {
 public:
  virtual ~Watch() = default;
};

enum class Correction : std::uint8_t {
  kNone,  // What it read was sound, or has been written since. Another member may still serve it damaged.
  kMade,
  kImpossible,
};

// Thread-safe. Calls block, for a few seconds at most; kUnavailable means that no quorum answered.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  // After kUnavailable the transaction may have taken effect, or may yet. kNotFound: a Put's lease has expired.
  // One with conditions must write a key that they name: it may be sent twice, and then fail by its own doing.
  virtual Result<Outcome> Commit(const Transaction& transaction) = 0;

  virtual Result<LeaseId> GrantLease(std::chrono::seconds time_to_live) = 0;
  // kNotFound if it has expired.
  virtual Result<> RenewLease(LeaseId lease) = 0;
  // The same, for when answers are late: it need wait for none, nor behind any other call.
  virtual void PostRenewal(LeaseId lease) { std::ignore = RenewLease(lease); }

  // Returns at once, and outlasts any fault. The handler is called on the watch's own thread, and may use the store.
  virtual std::unique_ptr<Watch> WatchPrefix(std::string prefix, std::function<void(const Changes&)> handler) = 0;

  // For a store with checksums: undoes one wrong byte in `key`, or in its value if that is small. A member that
  // restarts with a wrong byte in a key keeps the value under that key, as a *stray*. To seek those takes some hundred
  // calls, and is only for a key that is never deleted.
  enum class Strays : bool { kIgnore, kSeek };
  virtual Result<Correction> Correct(const std::string& /*key*/, Strays /*strays*/) { return Correction::kImpossible; }

  Result<std::optional<Entry>> Read(std::string key) {
    Outcome outcome = TRY(Commit({.then = {Get{std::move(key)}}}));
    if (outcome.entries.empty()) return std::nullopt;
    return std::move(outcome.entries.front());
  }
  Result<Outcome> List(std::string prefix) { return Commit({.then = {Get{std::move(prefix), true}}}); }
};

}  // namespace tine::etcd
