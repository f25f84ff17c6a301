// The JSON of etcd's gateway: bytes are in base64, 64-bit numbers are strings, and whatever is zero is left out.
// Readers take a field of the wrong type for one that is left out.
#pragma once

#include <nlohmann/json.hpp>
#include <span>

#include "cluster/etcd/key_value_store.h"

namespace tine::etcd {

using Json = nlohmann::json;

const Json& Field(const Json& object, const char* name);  // Null if there is none.
std::uint64_t NumberField(const Json& object, const char* name);
std::string TextField(const Json& object, const char* name);
Revision RevisionOf(const Json& response);
std::uint64_t ClusterOf(const Json& response);

// The fields `key` and `range_end`.
Json KeyRange(const std::string& key, bool prefix);
Json ToJson(const Transaction& transaction);
// Likewise, but each condition also holds if its key has been written since.
Json ToJsonOrLater(const Transaction& transaction);
// A transaction that reads the keys as they were at `revision`; or, for 0, as they are.
Json ToJsonAt(std::span<const Get> gets, Revision revision);
Outcome ToOutcome(const Json& response);
// The net effect of a watch's `events`, of which there is at least one.
Changes ToChanges(const Json& events);

struct Refusal {
  Error error;
  bool harmless = false;  // The request has had no effect and never will, so another member may be asked.
};
// If that is what `response` is.
std::optional<Refusal> ToRefusal(const Json& response);
// Whether a member refused a read because it has not reached the revision. Reads are linearizable, so if another member
// has, one of the two has diverged.
bool IsFutureRevision(const Error& error);

}  // namespace tine::etcd
