// Two children that take one capture would both own it, even if it has no pointer.
//
// each: assigned constructed deep
// conflict: task=0.1 other=0.0 symbol=heap

#include <tine/tine.h>

#include <optional>
#include <string>

#include "ticket.h"

int main(int, char** argv) {
  const std::string how = argv[1];
  Ticket taken[2];
  std::optional<Ticket> made[2];
  tine::parallel_for(2, [&, ticket = Ticket(1)](size_t i) mutable {
    if (how == "assigned") taken[i] = std::move(ticket);
    if (how == "constructed") made[i].emplace(std::move(ticket));
    if (how == "deep") tine::fork([&] { taken[i] = std::move(ticket); }).join();
  });
}
