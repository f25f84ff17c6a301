// The linker sends every call of NAME to __wrap_NAME, if the runtime defines that. __real_NAME is then the original.
#pragma once

// Declares the real function, and starts to define its wrapper.
#define WRAP(Result, name, ...)                 \
  extern "C" Result __real_##name(__VA_ARGS__); \
  extern "C" Result __wrap_##name(__VA_ARGS__)

// The same, with a weak reference, which draws nothing into a program.
#define WRAP_IF_LINKED(Result, name, ...)                     \
  extern "C" [[gnu::weak]] Result __real_##name(__VA_ARGS__); \
  extern "C" Result __wrap_##name(__VA_ARGS__)
