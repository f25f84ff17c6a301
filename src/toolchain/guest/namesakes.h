// A program may define a function with a name that the C library has too. A call must then go straight there, since a
// wrapper knows neither its arguments nor what it does.
#pragma once

// For each name, defines `entry` + name. That jumps to `real` + name if this is the program's, and otherwise to
// `wrapper` + name. compiler/program.ld puts the C library's code first, with this runtime's.
#define UNLESS_THE_PROGRAMS(entry, real, wrapper, ...) \
  asm(".irp name, " #__VA_ARGS__                       \
      "\n"                                             \
      ".pushsection .text." entry                      \
      "\\name, \"ax\", @progbits\n"                    \
      ".globl " entry                                  \
      "\\name\n"                                       \
      ".type " entry "\\name, @function\n" entry       \
      "\\name:\n"                                      \
      ".cfi_startproc\n"                               \
      "leaq " real                                     \
      "\\name(%rip), %r11\n"                           \
      "cmpq $__tine_library_code_end, %r11\n"          \
      "jb " wrapper                                    \
      "\\name\n"                                       \
      "jmp " real                                      \
      "\\name\n"                                       \
      ".cfi_endproc\n"                                 \
      ".size " entry "\\name, . - " entry              \
      "\\name\n"                                       \
      ".popsection\n"                                  \
      ".endr")
