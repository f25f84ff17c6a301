// The free lists of the library's pool allocators are merged, as the nodes that they gave out are.

#include <tine/tine.h>
#include <ext/bitmap_allocator.h>
#include <ext/mt_allocator.h>
#include <ext/pool_allocator.h>

#include <cassert>
#include <list>
#include <memory_resource>

template <class List>
void Check() {
  List warm{0}, a, b;
  tine::fork([&] { a.push_back(111); }).join();
  b.push_back(222);
  assert(a.front() == 111 && b.front() == 222);
  tine::fork([&] { a.clear(); }).join();
  for (int i = 0; i < 1000; ++i) a.push_back(i), b.push_back(-i);
  assert(a.front() == 0 && b.front() == 222 && a.back() == 999);
}

std::pmr::synchronized_pool_resource* pool;

int main() {
  Check<std::list<int, __gnu_cxx::__pool_alloc<int>>>();
  Check<std::list<int, __gnu_cxx::__mt_alloc<int>>>();
  Check<std::list<int, __gnu_cxx::bitmap_allocator<int>>>();
  tine::fork([] { std::pmr::set_default_resource(pool = new std::pmr::synchronized_pool_resource); }).join();
  assert(std::pmr::get_default_resource() == pool);
  Check<std::pmr::list<int>>();
}
