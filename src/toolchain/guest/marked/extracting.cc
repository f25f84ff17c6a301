// Wrappers of the C++ library's functions that read into the program's variables. They are templates, but the library
// has them prebuilt.

#include <charconv>
#include <istream>
#include <string>
#include <type_traits>

#include "toolchain/guest/marked/mark.h"

namespace tine::marked {
namespace {

template <class Char>
using Stream = std::basic_istream<Char>;
using std::streamsize;

template <class Value>
constexpr size_t kValueBytes = std::is_same_v<Value, long double> ? 10 : sizeof(Value);  // Without padding.

// A number that cannot be parsed is stored too, as 0 or a limit. Nothing is if the stream had failed or has no more.
template <class Char, class Value>
Stream<Char>& Extract(Stream<Char>& in, Value& value, Stream<Char>& (*extract)(Stream<Char>&, Value&)) {
  const bool was_good = in.good();
  char before[kValueBytes<Value>];
  memcpy(before, &value, sizeof before);
  extract(in, value);
  if (was_good && (!in.fail() || !in.eof() || memcmp(before, &value, sizeof before) != 0))
    Mark(static_cast<void*>(&value), sizeof before);
  return in;
}

// getline counts the delimiter, and stores the terminator in its place.
template <class Char>
Stream<Char>& MarkLine(Stream<Char>& in, Char* to, streamsize size, bool takes_delimiter) {
  if (size > 0) Mark(to, in.gcount() + (takes_delimiter && in.good() ? 0 : 1));
  return in;
}

// Its length follows its pointer.
template <class Char>
void MarkContents(std::basic_string<Char>& text) {
  Mark(reinterpret_cast<size_t*>(&text) + 1);
  Mark(text.data(), text.size() + 1);
}

}  // namespace

// Declares the library's function as Real_NAME, and starts to define its wrapper.
#define WRAP(Result, name, ...)                                   \
  Result Real_##name(__VA_ARGS__) asm(#name);                     \
  Result Wrapper_##name(__VA_ARGS__) asm("__tine_marked_" #name); \
  Result Wrapper_##name(__VA_ARGS__)

#define EXTRACTS(Char, Value, name) \
  WRAP(Stream<Char>&, name, Stream<Char>& in, Value& value) { return Extract(in, value, Real_##name); }
#define EXTRACTS_WORD(Char, name)                                 \
  WRAP(void, name, Stream<Char>& in, Char* to, streamsize size) { \
    Real_##name(in, to, size);                                    \
    if (!in.fail()) MarkString(to);                               \
  }
#define READS(Char, name)                                                  \
  WRAP(Stream<Char>&, name, Stream<Char>& in, Char* to, streamsize size) { \
    Mark(to, Real_##name(in, to, size).gcount());                          \
    return in;                                                             \
  }
#define READS_SOME(Char, name)                                      \
  WRAP(streamsize, name, void* source, Char* to, streamsize size) { \
    const streamsize count = Real_##name(source, to, size);         \
    if (count > 0) Mark(to, count);                                 \
    return count;                                                   \
  }
// In these, the last arguments are passed on whether or not the function has them.
#define GETS(Char, takes_delimiter, name)                                             \
  WRAP(Stream<Char>&, name, Stream<Char>& in, Char* to, streamsize size, Char last) { \
    return MarkLine(Real_##name(in, to, size, last), to, size, takes_delimiter);      \
  }
#define FILLS_STRING(Char, name)                                                         \
  WRAP(Stream<Char>&, name, Stream<Char>& in, std::basic_string<Char>& text, int last) { \
    if (!Real_##name(in, text, last).fail()) MarkContents(text);                         \
    return in;                                                                           \
  }
#define FORMATS(Value, name)                                                                      \
  WRAP(std::to_chars_result, name, char* to, char* end, Value value, int format, int precision) { \
    const std::to_chars_result result = Real_##name(to, end, value, format, precision);           \
    if (result.ec == std::errc()) Mark(to, result.ptr - to);                                      \
    return result;                                                                                \
  }
#define PARSES(Value, name)                                                                         \
  WRAP(std::from_chars_result, name, const char* text, const char* end, Value& value, int format) { \
    const std::from_chars_result result = Real_##name(text, end, value, format);                    \
    if (result.ec == std::errc()) Mark(static_cast<void*>(&value), kValueBytes<Value>);             \
    return result;                                                                                  \
  }

EXTRACTS(char, bool, _ZNSirsERb)
EXTRACTS(wchar_t, bool, _ZNSt13basic_istreamIwSt11char_traitsIwEErsERb)
EXTRACTS(char, short, _ZNSirsERs)
EXTRACTS(wchar_t, short, _ZNSt13basic_istreamIwSt11char_traitsIwEErsERs)
EXTRACTS(char, unsigned short, _ZNSirsERt)
EXTRACTS(wchar_t, unsigned short, _ZNSt13basic_istreamIwSt11char_traitsIwEErsERt)
EXTRACTS(char, int, _ZNSirsERi)
EXTRACTS(wchar_t, int, _ZNSt13basic_istreamIwSt11char_traitsIwEErsERi)
EXTRACTS(char, unsigned, _ZNSirsERj)
EXTRACTS(wchar_t, unsigned, _ZNSt13basic_istreamIwSt11char_traitsIwEErsERj)
EXTRACTS(char, long, _ZNSirsERl)
EXTRACTS(wchar_t, long, _ZNSt13basic_istreamIwSt11char_traitsIwEErsERl)
EXTRACTS(char, unsigned long, _ZNSirsERm)
EXTRACTS(wchar_t, unsigned long, _ZNSt13basic_istreamIwSt11char_traitsIwEErsERm)
EXTRACTS(char, long long, _ZNSirsERx)
EXTRACTS(wchar_t, long long, _ZNSt13basic_istreamIwSt11char_traitsIwEErsERx)
EXTRACTS(char, unsigned long long, _ZNSirsERy)
EXTRACTS(wchar_t, unsigned long long, _ZNSt13basic_istreamIwSt11char_traitsIwEErsERy)
EXTRACTS(char, float, _ZNSirsERf)
EXTRACTS(wchar_t, float, _ZNSt13basic_istreamIwSt11char_traitsIwEErsERf)
EXTRACTS(char, double, _ZNSirsERd)
EXTRACTS(wchar_t, double, _ZNSt13basic_istreamIwSt11char_traitsIwEErsERd)
EXTRACTS(char, long double, _ZNSirsERe)
EXTRACTS(wchar_t, long double, _ZNSt13basic_istreamIwSt11char_traitsIwEErsERe)
EXTRACTS(char, void*, _ZNSirsERPv)
EXTRACTS(wchar_t, void*, _ZNSt13basic_istreamIwSt11char_traitsIwEErsERPv)
EXTRACTS(char, char, _ZStrsIcSt11char_traitsIcEERSt13basic_istreamIT_T0_ES6_RS3_)
EXTRACTS(wchar_t, wchar_t, _ZStrsIwSt11char_traitsIwEERSt13basic_istreamIT_T0_ES6_RS3_)
EXTRACTS(char, char, _ZNSi3getERc)
EXTRACTS(wchar_t, wchar_t, _ZNSt13basic_istreamIwSt11char_traitsIwEE3getERw)
READS(char, _ZNSi4readEPcl)
READS(wchar_t, _ZNSt13basic_istreamIwSt11char_traitsIwEE4readEPwl)
READS_SOME(char, _ZNSi8readsomeEPcl)
READS_SOME(wchar_t, _ZNSt13basic_istreamIwSt11char_traitsIwEE8readsomeEPwl)
READS_SOME(char, _ZNSt15basic_streambufIcSt11char_traitsIcEE5sgetnEPcl)
READS_SOME(wchar_t, _ZNSt15basic_streambufIwSt11char_traitsIwEE5sgetnEPwl)
GETS(char, /*takes_delimiter=*/false, _ZNSi3getEPclc)
GETS(wchar_t, /*takes_delimiter=*/false, _ZNSt13basic_istreamIwSt11char_traitsIwEE3getEPwlw)
GETS(char, /*takes_delimiter=*/true, _ZNSi7getlineEPclc)
GETS(wchar_t, /*takes_delimiter=*/true, _ZNSt13basic_istreamIwSt11char_traitsIwEE7getlineEPwlw)
GETS(char, /*takes_delimiter=*/false, _ZNSi3getEPcl)
GETS(wchar_t, /*takes_delimiter=*/false, _ZNSt13basic_istreamIwSt11char_traitsIwEE3getEPwl)
GETS(char, /*takes_delimiter=*/true, _ZNSi7getlineEPcl)
GETS(wchar_t, /*takes_delimiter=*/true, _ZNSt13basic_istreamIwSt11char_traitsIwEE7getlineEPwl)
FILLS_STRING(char, _ZStrsIcSt11char_traitsIcESaIcEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EE)
FILLS_STRING(char,
             _ZSt7getlineIcSt11char_traitsIcESaIcEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EE)
FILLS_STRING(
    char, _ZSt7getlineIcSt11char_traitsIcESaIcEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EES4_)
FILLS_STRING(wchar_t,
             _ZStrsIwSt11char_traitsIwESaIwEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EE)
FILLS_STRING(wchar_t,
             _ZSt7getlineIwSt11char_traitsIwESaIwEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EE)
FILLS_STRING(
    wchar_t,
    _ZSt7getlineIwSt11char_traitsIwESaIwEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EES4_)
EXTRACTS_WORD(char, _ZSt17__istream_extractRSiPcl)
PARSES(float, _ZSt10from_charsPKcS0_RfSt12chars_format)
FORMATS(float, _ZSt8to_charsPcS_f)
FORMATS(float, _ZSt8to_charsPcS_fSt12chars_format)
FORMATS(float, _ZSt8to_charsPcS_fSt12chars_formati)
PARSES(double, _ZSt10from_charsPKcS0_RdSt12chars_format)
FORMATS(double, _ZSt8to_charsPcS_d)
FORMATS(double, _ZSt8to_charsPcS_dSt12chars_format)
FORMATS(double, _ZSt8to_charsPcS_dSt12chars_formati)
PARSES(long double, _ZSt10from_charsPKcS0_ReSt12chars_format)

}  // namespace tine::marked
