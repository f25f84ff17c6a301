// The libraries' string, formatting and reading functions store what they fill. They are prebuilt, without marks, so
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
    "gcvt", "strerror_r", "__xpg_strerror_r",
    // printing.cc
    "vfprintf", "vprintf", "vdprintf", "vfwprintf", "vwprintf", "fprintf", "printf", "dprintf", "fwprintf", "wprintf",
    "__fprintf_chk", "__printf_chk",
    // converting.cc
    "mbsrtowcs", "mbsnrtowcs", "wcsrtombs", "wcsnrtombs", "mbrtoc16", "mbrtoc32", "c16rtomb", "c32rtomb", "iconv",
    "inet_ntop", "inet_pton", "inet_aton", "getcwd", "realpath",
    // reading.cc
    "read", "pread", "pread64", "readv", "fread", "fread_unlocked", "fgets", "fgets_unlocked", "fgetws",
    "getline", "getdelim", "__getdelim", "__read_chk", "__fread_chk", "__fgets_chk",
    "__pread_chk", "preadv", "preadv64", "getrandom", "fgetws_unlocked",
    "strtol", "strtoul", "strtoll", "strtoull", "strtoimax", "strtoumax", "strtof", "strtod", "strtold",
    "wcstol", "wcstoul", "wcstoll", "wcstoull", "wcstof", "wcstod", "wcstold",
    // scanning.cc
    "__isoc99_scanf", "__isoc99_fscanf", "__isoc99_sscanf", "__isoc99_vscanf", "__isoc99_vfscanf", "__isoc99_vsscanf",
    "__isoc99_wscanf", "__isoc99_fwscanf", "__isoc99_swscanf",
    "__isoc99_vwscanf", "__isoc99_vfwscanf", "__isoc99_vswscanf",
    // extracting.cc
    "_ZNSirsERb", "_ZNSt13basic_istreamIwSt11char_traitsIwEErsERb", "_ZNSirsERs",
    "_ZNSt13basic_istreamIwSt11char_traitsIwEErsERs", "_ZNSirsERt", "_ZNSt13basic_istreamIwSt11char_traitsIwEErsERt",
    "_ZNSirsERi", "_ZNSt13basic_istreamIwSt11char_traitsIwEErsERi", "_ZNSirsERj",
    "_ZNSt13basic_istreamIwSt11char_traitsIwEErsERj", "_ZNSirsERl", "_ZNSt13basic_istreamIwSt11char_traitsIwEErsERl",
    "_ZNSirsERm", "_ZNSt13basic_istreamIwSt11char_traitsIwEErsERm", "_ZNSirsERx",
    "_ZNSt13basic_istreamIwSt11char_traitsIwEErsERx", "_ZNSirsERy", "_ZNSt13basic_istreamIwSt11char_traitsIwEErsERy",
    "_ZNSirsERf", "_ZNSt13basic_istreamIwSt11char_traitsIwEErsERf", "_ZNSirsERd",
    "_ZNSt13basic_istreamIwSt11char_traitsIwEErsERd", "_ZNSirsERe", "_ZNSt13basic_istreamIwSt11char_traitsIwEErsERe",
    "_ZNSirsERPv", "_ZNSt13basic_istreamIwSt11char_traitsIwEErsERPv",
    "_ZStrsIcSt11char_traitsIcEERSt13basic_istreamIT_T0_ES6_RS3_",
    "_ZStrsIwSt11char_traitsIwEERSt13basic_istreamIT_T0_ES6_RS3_", "_ZNSi3getERc",
    "_ZNSt13basic_istreamIwSt11char_traitsIwEE3getERw", "_ZNSi4readEPcl",
    "_ZNSt13basic_istreamIwSt11char_traitsIwEE4readEPwl", "_ZNSi8readsomeEPcl",
    "_ZNSt13basic_istreamIwSt11char_traitsIwEE8readsomeEPwl", "_ZNSt15basic_streambufIcSt11char_traitsIcEE5sgetnEPcl",
    "_ZNSt15basic_streambufIwSt11char_traitsIwEE5sgetnEPwl", "_ZNSi3getEPclc",
    "_ZNSt13basic_istreamIwSt11char_traitsIwEE3getEPwlw", "_ZNSi7getlineEPclc",
    "_ZNSt13basic_istreamIwSt11char_traitsIwEE7getlineEPwlw", "_ZNSi3getEPcl",
    "_ZNSt13basic_istreamIwSt11char_traitsIwEE3getEPwl", "_ZNSi7getlineEPcl",
    "_ZNSt13basic_istreamIwSt11char_traitsIwEE7getlineEPwl",
    "_ZStrsIcSt11char_traitsIcESaIcEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EE",
    "_ZSt7getlineIcSt11char_traitsIcESaIcEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EE",
    "_ZSt7getlineIcSt11char_traitsIcESaIcEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EES4_",
    "_ZStrsIwSt11char_traitsIwESaIwEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EE",
    "_ZSt7getlineIwSt11char_traitsIwESaIwEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EE",
    "_ZSt7getlineIwSt11char_traitsIwESaIwEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EES4_",
    "_ZSt17__istream_extractRSiPcl", "_ZSt10from_charsPKcS0_RfSt12chars_format", "_ZSt8to_charsPcS_f",
    "_ZSt8to_charsPcS_fSt12chars_format", "_ZSt8to_charsPcS_fSt12chars_formati",
    "_ZSt10from_charsPKcS0_RdSt12chars_format", "_ZSt8to_charsPcS_d", "_ZSt8to_charsPcS_dSt12chars_format",
    "_ZSt8to_charsPcS_dSt12chars_formati", "_ZSt10from_charsPKcS0_ReSt12chars_format",
};
// clang-format on

}  // namespace tine::abi
