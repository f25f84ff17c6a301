// A destructor may reach a member through a base class, by a virtual call or a cast. That member is an owner too.
//
// each: virtual cast

#include <tine/tine.h>

#include <cassert>
#include <string>
#include <utility>

int closings[3];

struct Virtual {
  void Close() { DoClose(); }
  virtual void DoClose() = 0;
};

struct File;
struct Cast {
  File& self();
  void Shut();
};

struct File : Cast {
  explicit File(int number) : number(number) {}
  File(File&& other) : number(std::exchange(other.number, 0)) {}
  ~File() { Shut(); }
  int Release() { return std::exchange(number, 0); }
  long unused = 0;
  int number;
};

File& Cast::self() { return static_cast<File&>(*this); }
void Cast::Shut() { ++closings[self().number]; }

struct Socket : Virtual {
  explicit Socket(int number) : number(number) {}
  Socket(Socket&& other) : number(std::exchange(other.number, 0)) {}
  ~Socket() { Close(); }
  void DoClose() override { ++closings[number]; }
  int Release() { return std::exchange(number, 0); }
  int number;
};

template <class Handle>
void ReleaseInOneChild() {
  int taken = 0;
  tine::parallel_for(2, [&, handle = Handle(1)](size_t i) mutable {
    if (i == 1) taken = handle.Release();
  });
  assert(taken == 1 && closings[1] == 0);
}

int main(int, char** argv) {
  std::string(argv[1]) == "virtual" ? ReleaseInOneChild<Socket>() : ReleaseInOneChild<File>();
}
