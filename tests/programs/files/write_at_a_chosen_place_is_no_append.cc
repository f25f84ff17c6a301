// A task that opens another's output without O_APPEND, or seeks in it, has chosen where its bytes go. That makes the file
// again, even if the place happens to be the end that it sees.
//
// each: opened sought sought_above
// conflict: other=0 file=table
// file_like: table=[^A]*

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <string>

int main(int, char** argv) {
  const std::string how = argv[1];
  const int table = open("table", O_WRONLY | O_CREAT, 0644);
  auto first_row = tine::fork([&] {
    if (how != "opened") lseek(table, 0, SEEK_SET);
    const auto fill = [&] { write(how == "opened" ? open("table", O_WRONLY) : table, "AAAA", 4); };
    how == "sought_above" ? tine::fork(fill).join() : fill();
  });
  pwrite(table, "BBBB", 4, 4);
  first_row.join();
}
