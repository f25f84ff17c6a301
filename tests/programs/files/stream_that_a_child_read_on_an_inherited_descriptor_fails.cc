// The stream's buffer comes with the join and the position does not, so the parent would read the file twice.
// One that the child only made is as good as the parent's own.
//
// input: word=abcdef
// failure: a child moved on in /in/word, so
// stdout: a

#include <fcntl.h>
#include <tine/tine.h>

#include <cstdio>

int main() {
  const int first = open("/in/word", O_RDONLY), second = open("/in/word", O_RDONLY);
  FILE* unread = tine::fork([=] { return fdopen(first, "r"); }).join();
  printf("%c\n", fgetc(unread));
  FILE* read = tine::fork([=] {
                 FILE* file = fdopen(second, "r");
                 fgetc(file);
                 return file;
               }).join();
  while (fgetc(read) != EOF);
}
