// What a user may ask of a node, and what of the reply they may see. The UserService takes every request through these.
#pragma once

#include "cluster/catalog/messages.h"
#include "cluster/catalog/run_table.h"
#include "runs/run/run_id.h"

namespace tine {

// kBadInput unless the user is the administrator, or the request is among those that anybody may make.
Result<> CheckMayAsk(const User& user, const UserRequest& request);
// Sets whatever in the request says who is asking, in place of what the client has put there.
void SignAs(const User& user, UserRequest& request);

// For each write that a user's request makes. So none follows the user's revocation, however long it has been on its
// way, and a listing that does follow it finds all of the user's runs.
RunTable::Guard UnlessRevoked(const User& user);

// To a user who may not read a run, there is no such run.
inline Result<> CheckMayRead(const User& user, const RunEntry& entry) {
  return MayRead(user, entry.spec) ? Result<>() : NoSuchRun(ToString(entry.id));
}

}  // namespace tine
