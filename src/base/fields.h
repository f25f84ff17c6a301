#pragma once

#include <tuple>

// Lists the members of a struct that base/codec.h encodes, in their order in the encoding.
#define TINE_FIELDS(...)                          \
  auto Fields() { return std::tie(__VA_ARGS__); } \
  auto Fields() const { return std::tie(__VA_ARGS__); }
