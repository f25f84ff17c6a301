#pragma once

#include <map>
#include <string>

#include "base/fd.h"

namespace tine {

// The connections that have yet to show a credential. There is always room for one more: to turn newcomers away would
// let anybody shut everybody out. For one thread.
class Lobby {
 public:
  using Ticket = std::uint64_t;

  explicit Lobby(std::size_t capacity) : capacity_(capacity) {}

  // If it is full, this shuts down an old connection from the host that has the most; if possible, one that has sent
  // nothing. `socket` must stay open until Leave, which is due even then.
  Ticket Enter(const Fd& socket);
  void Leave(Ticket ticket);

 private:
  struct Visitor {
    int socket = -1;
    std::string host;
    bool has_spoken = false;
  };

  void MakeRoom();

  const std::size_t capacity_;
  Ticket last_ticket_ = 0;
  std::map<Ticket, Visitor> visitors_;
  std::map<std::string, std::size_t> count_by_host_;
};

}  // namespace tine
