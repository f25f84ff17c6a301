// A child writes to one file as its stdout and by its name, in turn.
//
// file: log=0 1 2 3 4 5 6 7

#include <tine/tine.h>

#include <cstdio>
#include <fstream>

void Print(const char* text) { fputs(text, stdout), fflush(stdout); }
void Append(const char* text) { std::ofstream("log", std::ios::app) << text; }

int main() {
  freopen("log", "a", stdout);
  tine::fork([] { Print("0"), Append(" 1"), Print(" 2"), Append(" 3"); }).join();
  tine::fork([] {
    tine::fork([] { Append(" 4"); }).join();
    Print(" 5");
    tine::fork([] { Print(" 6"); }).join();
  }).join();
  Print(" 7");
}
