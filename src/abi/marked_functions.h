// The C library's string, formatting and reading functions store what they fill. They are prebuilt, without marks, so
// the compiler's pass sends marked code to a wrapper of each, in guest/marked.
#pragma once

namespace tine::abi {

// A wrapper's name is this, then the function's.
inline constexpr char kMarkedPrefix[] = "__tine_marked_";

// clang-format off
inline constexpr const char* kMarkedFunctions[] = {
    // strings.cc
    "memcpy", "memmove", "memset", "mempcpy", "memccpy", "bcopy", "bzero", "explicit_bzero", "swab",
    "strcpy", "stpcpy", "strncpy", "stpncpy", "strcat", "strncat", "strxfrm", "strtok", "strtok_r", "strsep",
    "wmemcpy", "wmemmove", "wmemset", "wmempcpy", "wcscpy", "wcpcpy", "wcsncpy", "wcpncpy", "wcscat", "wcsncat",
    "mbstowcs", "wcstombs", "wcsxfrm", "wcstok", "mbtowc", "mbrtowc", "wctomb", "wcrtomb",
    "__memcpy_chk", "__memmove_chk", "__memset_chk", "__mempcpy_chk", "__explicit_bzero_chk",
    "__strcpy_chk", "__stpcpy_chk", "__strncpy_chk", "__stpncpy_chk", "__strcat_chk", "__strncat_chk",
    // atomics.cc
    "__atomic_store", "__atomic_exchange", "__atomic_compare_exchange",
    // formatting.cc
    "sprintf", "snprintf", "asprintf", "swprintf", "vsprintf", "vsnprintf", "vasprintf", "vswprintf",
    "__sprintf_chk", "__snprintf_chk", "__vsprintf_chk", "__vsnprintf_chk",
    "strftime", "wcsftime", "asctime_r", "ctime_r", "strfromf", "strfromd", "strfroml",
    "gcvt", "strerror_r",
    // reading.cc
    "read", "pread", "pread64", "readv", "fread", "fread_unlocked", "fgets", "fgets_unlocked", "fgetws",
    "getline", "getdelim", "__getdelim", "__read_chk", "__fread_chk", "__fgets_chk",
    "strtol", "strtoul", "strtoll", "strtoull", "strtoimax", "strtoumax", "strtof", "strtod", "strtold",
    "wcstol", "wcstoul", "wcstoll", "wcstoull", "wcstof", "wcstod", "wcstold",
    // scanning.cc
    "__isoc99_scanf", "__isoc99_fscanf", "__isoc99_sscanf", "__isoc99_vscanf", "__isoc99_vfscanf", "__isoc99_vsscanf",
    "__isoc99_wscanf", "__isoc99_fwscanf", "__isoc99_swscanf",
    "__isoc99_vwscanf", "__isoc99_vfwscanf", "__isoc99_vswscanf",
};
// clang-format on

}  // namespace tine::abi
