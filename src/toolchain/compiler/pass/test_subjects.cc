#include "toolchain/compiler/pass/test_subjects.h"

#include "toolchain/compiler/pass/test_bed.h"

namespace tine {

void SetUnmarked(char& place) {
  SetInline(place);
  InlineSetter setter;
  Opaque(&setter)->Set(place);
}

void SpinUnmarked() {
  while (Opaque(true)) {
  }
}

void SpinAcrossFiles() { SpinBack(); }

}  // namespace tine
