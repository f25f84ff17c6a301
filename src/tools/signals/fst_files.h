// The FST library is compiled with this in front. It checks no write, and maps the files that it makes for itself. So
// those are kept in memory, and closing any file notes whether a write to it had failed.
#pragma once

#include <stdio.h>  // NOLINT(modernize-deprecated-headers): it is C too.

#ifdef __cplusplus
namespace tine {
// Whether one has, on this thread, since the last call.
bool TakeFstFailure();
}  // namespace tine

extern "C" {
#endif

FILE* TineFstScratch(void);
FILE* TineFstOpen(const char* path, const char* mode);
int TineFstClose(FILE* file);

#ifdef __cplusplus
}
#else
#define tmpfile TineFstScratch
#define fopen TineFstOpen
#define fclose TineFstClose
#endif
