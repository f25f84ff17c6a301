// What the steps of random_calls.cc have in common.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstring>
#include <initializer_list>
#include <random>
#include <string>
#include <tuple>

// Steps use descriptors up to this, and never the standard streams.
inline constexpr int kFirstDescriptor = 3, kDescriptors = 9;

inline std::mt19937 generator;
inline std::string line;  // The step that is being taken: its draws and results.
inline char buffer[100'000];

inline void Note(const std::string& word) { line += " " + word; }
inline void Note(long number) { Note(std::to_string(number)); }

inline int Below(int count) { return static_cast<int>(generator() % count); }

template <class T>
T OneOf(std::initializer_list<T> choices) {
  const T chosen = choices.begin()[Below(choices.size())];
  Note(chosen);
  return chosen;
}

// Each with a chance of one in three.
inline int SomeOf(std::initializer_list<int> flags) {
  int chosen = 0;
  for (const int flag : flags) chosen |= Below(3) == 0 ? flag : 0;
  Note(chosen);
  return chosen;
}

inline int Descriptor() {
  const int descriptor = kFirstDescriptor + Below(kDescriptors);
  Note(descriptor);
  return descriptor;
}

// Notes a call's result. True if it has succeeded.
inline bool Result(long result) {
  Note(result < 0 ? std::string("= ") + strerrorname_np(errno) : "= " + std::to_string(result));
  return result >= 0;
}

inline void NoteBytes(const char* bytes, long count) {
  if (count > 0)
    Note(static_cast<long>(std::hash<std::string_view>()({bytes, static_cast<std::size_t>(count)}) % 9973));
}

inline const char* SomeBytes() { return buffer + 1000 + Below(1000); }
inline char* Room() {
  static char room[sizeof buffer];
  return room;
}

inline void Flush() {
  line += "\n";
  std::ignore = write(STDOUT_FILENO, line.data(), line.size());
  line.clear();
}

struct Step {
  const char* name;
  int weight;
  void (*take)();
};
