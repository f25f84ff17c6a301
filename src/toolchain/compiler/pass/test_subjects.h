// Code that the pass's tests need in a second file, which is built with -fno-tine-marks and linked first.
#pragma once

namespace tine {

[[gnu::noinline]] inline void SetInline(char& place) { place = 1; }

struct InlineSetter {
  virtual ~InlineSetter() = default;
  virtual void Set(char& place) { place = 1; }
};

void SetUnmarked(char& place);  // Through SetInline and InlineSetter.
void SpinUnmarked();            // Never returns.
void SpinAcrossFiles();         // Calls SpinBack, which the test defines.
void SpinBack();

}  // namespace tine
