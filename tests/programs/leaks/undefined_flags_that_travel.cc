// An undefined flag cannot be read after a return, a call or an indirect jump either, nor a long way on.
//
// flags: -Wl,--tine-trust=undefined_flags_that_travel.o
// each: return call function_pointer jump jump_to_a_label_that_is_run_into far
// failure: cannot be made repeatable.*flag

#include <cstdint>
#include <cstdio>
#include <string_view>

asm(R"(
.macro function name
  .type \name, @function
\name:
.endm
  .text
function multiply
  imul %rdi, %rdi
function nothing
  ret
function zero_flag
  setz %al
  ret

function by_return
  call multiply
  setz %al
  ret
function by_call
  imul %rdi, %rdi
  call nothing
  setz %al
  ret
function by_function_pointer
  mov $zero_flag, %eax
  imul %rdi, %rdi
  jmp *%rax
function by_jump
  mov $1f, %eax
  imul %rdi, %rdi
  jmp *%rax
  .p2align 4
1:
  setz %al
  ret
function by_label
  lea 1f(%rip), %rax
  imul %rdi, %rdi
  jmp *%rax
  test %eax, %eax
1:
  setz %al
  ret
function by_far
  imul %rdi, %rdi
  .rept 1000
  mov %edi, %eax
  .endr
  setz %al
  ret
)");

using Reader = bool(uint64_t);
extern "C" Reader by_return, by_call, by_function_pointer, by_jump, by_label, by_far;

int main(int, char** argv) {
  const std::string_view way = argv[1];
  Reader* read = way == "return"             ? by_return
                 : way == "call"             ? by_call
                 : way == "function_pointer" ? by_function_pointer
                 : way == "jump"             ? by_jump
                 : way == "far"              ? by_far
                                             : by_label;
  printf("%d\n", read(0));
}
