#include "toolchain/guest/marked/counts.h"

#include "toolchain/guest/marked/formats.h"
#include "toolchain/guest/marked/mark.h"

namespace tine::marked {
namespace {

// What a format makes of one argument.
struct Use {
  size_t position;  // From 1.
  char letter;      // '*' for a width or a precision.
  int longness;     // From -2 for hh to 2 for ll and L.
};

// The N of N$, or 0.
size_t TakePosition(const auto*& format) {
  const auto* rest = format;
  const size_t position = TakeNumber(rest);
  if (!Take(rest, "$")) return 0;
  format = rest;
  return position;
}

void ForEachUse(const auto* format, auto visit) {
  size_t last = 0;
  const auto or_next = [&](size_t position) { return position != 0 ? position : ++last; };
  while (*format != 0) {
    if (*format++ != '%') continue;
    const size_t position = TakePosition(format);
    while (Take(format, "-+ #'I.0123456789*")) {
      if (format[-1] == '*') visit(Use{or_next(TakePosition(format)), '*', 0});
    }
    int longness = 0;
    while (Take(format, "h")) --longness;
    while (Take(format, "ljzZt")) ++longness;
    if (Take(format, "Lq")) longness = 2;
    if (Take(format, "diouxXbBcCsSpnaAeEfFgG")) {
      visit(Use{or_next(position), static_cast<char>(format[-1]), longness});
    } else {
      Take(format, "%");
    }
  }
}

void* PointerAt(const auto* format, va_list arguments, size_t position) {
  va_list rest;
  va_copy(rest, arguments);
  for (size_t skipped = 1; skipped < position; ++skipped) {
    Use found = {skipped, 'd', 0};
    ForEachUse(format, [&](const Use& use) { found = use.position == skipped ? use : found; });
    if (strchr("aAeEfFgG", found.letter) == nullptr) {
      va_arg(rest, void*);
    } else {
      found.longness >= 2 ? void(va_arg(rest, long double)) : void(va_arg(rest, double));
    }
  }
  void* pointer = va_arg(rest, void*);
  va_end(rest);
  return pointer;
}

void MarkEachCount(const auto* format, va_list arguments) {
  ForEachUse(format, [&](const Use& use) {
    if (use.letter != 'n') return;
    Mark(PointerAt(format, arguments, use.position), use.longness > 0 ? sizeof(long) : sizeof(int) >> -use.longness);
  });
}

}  // namespace

void MarkCounts(const char* format, va_list arguments) {
  if (strchr(format, 'n') != nullptr) MarkEachCount(format, arguments);
}

void MarkCounts(const wchar_t* format, va_list arguments) { MarkEachCount(format, arguments); }

}  // namespace tine::marked
