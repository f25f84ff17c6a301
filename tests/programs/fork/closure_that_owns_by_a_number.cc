// A capture may own something by its number. Children may each take another, and each is then released once.

#include <tine/tine.h>

#include <array>
#include <cassert>

#include "ticket.h"

int main() {
  {
    Ticket taken[3];
    tine::parallel_for(3, [&, tickets = std::array{Ticket(0), Ticket(1), Ticket(2), Ticket(3)}](size_t i) mutable {
      taken[i] = std::move(tickets[i]);
    });
    for (int i = 0; i < 3; ++i) assert(taken[i].number == i && releases[i] == 0);
  }
  for (const int count : releases) assert(count == 1);
}
