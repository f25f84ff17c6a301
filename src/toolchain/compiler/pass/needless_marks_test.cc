// Random functions are made at compile time. Each runs for real, and again as a model that notes what must be marked.

#include <gtest/gtest.h>

#include <array>
#include <cstring>
#include <stdexcept>
#include <utility>

#include "abi/marked_places.h"
#include "toolchain/compiler/pass/test_bed.h"

namespace tine {
namespace {

#ifdef __OPTIMIZE__
constexpr bool kIsOptimised = true;
#else
constexpr bool kIsOptimised = false;
#endif

struct Object {
  std::array<std::uint8_t, 32> bytes;
  std::array<std::uint32_t, 8> words;

  bool operator==(const Object&) const = default;
};
using Places = std::array<abi::MarkedPlace, 3>;

std::array<Object, 4> objects;
std::array<const abi::MarkedPlace*, 4> choices;  // What a call may change the places to.
std::string expected;  // For each byte of `objects`: 'X' if it must be marked, '?' if it may be, and otherwise '.'.

constexpr std::uint64_t Mix(std::uint64_t number) {
  number = (number ^ (number >> 31)) * 0x9e37'79b9'7f4a'7c15 + 1;
  return number ^ (number >> 29);
}

Places PlacesAt(std::size_t first_offset, std::size_t second_offset) {
  const auto begin = reinterpret_cast<std::int64_t>(objects.data());
  const auto low = begin + static_cast<std::int64_t>(std::min(first_offset, second_offset));
  const auto high = begin + static_cast<std::int64_t>(std::max(first_offset, second_offset));
  return {{{low, low}, {high, high}, {INT64_MAX, INT64_MAX}}};
}

[[gnu::noinline]] void NoteStore(const void* place, std::size_t size_bytes) {
  for (auto at = reinterpret_cast<std::int64_t>(place); size_bytes-- > 0; ++at) {
    char& byte = expected[at - reinterpret_cast<std::int64_t>(objects.data())];
    if (byte == '.') byte = '?';
    for (const abi::MarkedPlace* marked = __tine_marked_places; marked != nullptr; ++marked) {
      if (marked->first <= at && at <= marked->last) byte = 'X';
      if (marked->last == INT64_MAX) break;
    }
  }
}

// Weak, so that the pass cannot see that it is no fork.
extern "C" [[gnu::weak]] void ChangePlaces(std::uint64_t random, bool may_throw) {
  __tine_marked_places = choices[random % choices.size()];
  if (may_throw && (random & 64) != 0) throw std::runtime_error("as chosen");
}

template <bool kIsModel, class T>
[[gnu::always_inline]] inline void Store(T& place, std::uint64_t value) {
  if (kIsModel) NoteStore(&place, sizeof place);
  *static_cast<volatile T*>(&place) = static_cast<T>(value);
}

template <bool kIsModel, std::uint64_t kSeed, int kDepth>
[[gnu::always_inline]] inline void Statement(Object& object, std::uint64_t& random) {
  constexpr std::uint64_t kKind = kSeed % 32;
  constexpr std::uint64_t kIndex = kSeed >> 8;
  const auto part = [&]([[maybe_unused]] auto number, [[maybe_unused]] Object& target) __attribute__((always_inline)) {
    if constexpr (kDepth > 0) Statement<kIsModel, Mix(kSeed + number()), kDepth - 1>(target, random);
  };
  constexpr std::integral_constant<int, 1> kFirst;
  constexpr std::integral_constant<int, 2> kSecond;
  const std::uint64_t drawn = random = Mix(random);
  if constexpr (kDepth == 0) {
    if (kKind < 16) return Store<kIsModel>(object.bytes[kIndex % 32], drawn);
    if (kKind < 24) return Store<kIsModel>(object.words[kIndex % 4], drawn);
    if (kKind < 28) return Store<kIsModel>(object.words[drawn % 8], drawn);
    if (kKind < 29) return Store<kIsModel>(objects[3].words[kIndex % 8], drawn);
    ChangePlaces(drawn, /*may_throw=*/false);
  } else if constexpr (kKind < 3) {
    if ((drawn & 1) != 0) part(kFirst, object);
  } else if constexpr (kKind < 7) {
    (drawn & 1) != 0 ? part(kFirst, object) : part(kSecond, object);
  } else if constexpr (kKind < 10) {
    do {
      part(kFirst, object);
      part(kSecond, object);
    } while (random % 3 == 0);
  } else if constexpr (kKind < 12) {
    try {
      part(kFirst, object);
      ChangePlaces(drawn, /*may_throw=*/true);
    } catch (const std::runtime_error&) {
      part(kSecond, object);
    }
  } else {
    part(kFirst, object);
    part(kSecond, kKind < 14 ? *Opaque(&objects[drawn % 3]) : object);
  }
  random += drawn;
}

template <bool kIsModel, std::uint64_t kSeed>
[[gnu::noinline]] std::uint64_t Function(Object& object, std::uint64_t random) {
  Statement<kIsModel, Mix(Mix(kSeed)), 2 + (kSeed % 4)>(object, random);
  return random;
}

struct Outcome {
  std::uint64_t value = 0;
  std::uint64_t work = 0;
  std::array<Object, 4> memory{};
  std::string marks;
};

using Subject = std::uint64_t (*)(Object&, std::uint64_t);

Outcome Call(Subject function, std::uint64_t random) {
  Outcome outcome;
  objects = {};
  outcome.marks = MarksOf(objects, [&] {
    outcome.work = WorkOf([&] {
      ChangePlaces(0, /*may_throw=*/false);
      outcome.value = function(objects[random % 3], random);
      __tine_marked_places = &abi::kEverywhere;
    });
  });
  outcome.memory = objects;
  return outcome;
}

void CheckAgainstModel(std::uint64_t seed, Subject real, Subject model) {
  auto chance = [state = seed]() mutable { return state = Mix(state); };
  for (int round = 0; round < 400; ++round) {
    SCOPED_TRACE(testing::Message() << "function " << seed << ", round " << round);
    const std::uint64_t random = chance();
    const Places own = PlacesAt(chance() % sizeof objects, chance() % sizeof objects);
    const Places childs = PlacesAt(chance() % sizeof objects, chance() % sizeof objects);
    choices.fill(&abi::kEverywhere);
    const Outcome always_marking = Call(real, random);

    const std::array<const abi::MarkedPlace*, 4> all = {nullptr, own.data(), childs.data(), &abi::kEverywhere};
    choices.fill(all[chance() % 2]);
    choices.back() = all[chance() % all.size()];
    expected.assign(sizeof objects, '.');
    const Outcome modelled = Call(model, random);
    const Outcome outcome = Call(real, random);
    ASSERT_EQ(outcome.value, modelled.value);
    ASSERT_EQ(outcome.memory, modelled.memory);
    ASSERT_EQ(outcome.work, always_marking.work);
    for (std::size_t i = 0; i < expected.size(); ++i) {
      if (expected[i] == '?') expected[i] = outcome.marks[i];
    }
    ASSERT_EQ(outcome.marks, expected);
  }
}

TEST(NeedlessMarks, LeaveEveryNeededMarkValueAndTickAsItWas) {
  []<std::uint64_t... kSeeds>(std::integer_sequence<std::uint64_t, kSeeds...>) {
    (CheckAgainstModel(kSeeds, Function<false, kSeeds>, Function<true, kSeeds>), ...);
  }(std::make_integer_sequence<std::uint64_t, kIsOptimised ? 64 : 4>());
}

[[gnu::noinline]] std::uint64_t StoreEveryOtherByte(Object& object, std::uint64_t value) {
#pragma unroll
  for (std::size_t i = 0; i < 32; i += 2) Store<false>(object.bytes[i], value);
  return 0;
}

bool MarksAnything(const abi::MarkedPlace* places) {
  choices.fill(places);
  return Call(StoreEveryOtherByte, 1).marks.find('X') != std::string::npos;
}

TEST(NeedlessMarks, AreSkippedByOptimisedCodeIfNoPlaceIsMarked) { EXPECT_EQ(MarksAnything(nullptr), !kIsOptimised); }

TEST(NeedlessMarks, AreSkippedRightBesideMarkedPlaces) {
  constexpr std::size_t kFirst = sizeof(Object);
  constexpr std::size_t kLast = kFirst + 30;
  EXPECT_EQ(MarksAnything(PlacesAt(kFirst - 1, kLast + 1).data()), !kIsOptimised);
  EXPECT_TRUE(MarksAnything(PlacesAt(kFirst, kLast + 1).data()));
  EXPECT_TRUE(MarksAnything(PlacesAt(kFirst - 1, kLast).data()));
}

}  // namespace
}  // namespace tine
