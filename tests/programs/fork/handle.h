// Owns a number, and gives it up in the ways that such classes do.
#pragma once

#include <utility>

inline int closings[4];

struct Handle {
  explicit Handle(int number) : number(number) {}
  Handle(Handle&& other) : number(other.number), owns(std::exchange(other.owns, false)) { other.number = -1; }
  ~Handle() {
    if (owns && number >= 0) ++closings[number];
  }

  int Release() {
    const int released = number;
    number = -1;
    return released;
  }
  int Exchange() { return std::exchange(number, -1); }
  int Disown() {
    owns = false;
    return number;
  }

  int number;
  bool owns = true;
};
