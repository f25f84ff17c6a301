// A copy may count its handle by way of a function of the program's, which looks the count up.
//
// each: map struct

#include <tine/tine.h>

#include <cassert>
#include <map>
#include <memory>
#include <string>

struct Key {
  long number, pool, generation;
};

std::map<int, int> references = {{0, 0}, {1, 0}};

void CountByKey(const Key& key, int change) { references[key.number] += change; }

void CountInMap(int number, int change) { references[number] += change; }
void CountInStruct(int number, int change) { CountByKey({number, 0, 0}, change); }

#define COUNTED(Name, Count)                                             \
  struct Name {                                                          \
    Name() { Count(number, 1); }                                         \
    Name(const Name& other) : number(other.number) { Count(number, 1); } \
    ~Name() { Count(number, -1); }                                       \
    void Reset() { Count(number, -1), number = 0, Count(number, 1); }    \
    int number = 1;                                                      \
  }
COUNTED(InMap, CountInMap);
COUNTED(InStruct, CountInStruct);

template <class Counted>
void Check() {
  tine::parallel_for(2, [owned = std::make_unique<int>(), one = Counted()](size_t i) mutable {
    if (i == 1) one.Reset();
  });
  assert(references[0] == 0 && references[1] == 0);
}

int main(int, char** argv) { std::string(argv[1]) == "map" ? Check<InMap>() : Check<InStruct>(); }
