// Owns a number, as a handle owns a descriptor or a slot of a pool.
#pragma once

#include <utility>

inline int releases[4];

struct Ticket {
  Ticket() = default;
  explicit Ticket(int number) : number(number) {}
  Ticket(Ticket&& other) : number(std::exchange(other.number, -1)) {}
  Ticket& operator=(Ticket&& other) { return std::swap(number, other.number), *this; }
  ~Ticket() {
    if (number >= 0) ++releases[number];
  }

  int number = -1;
};
