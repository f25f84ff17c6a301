// regexec builds its automaton as it goes, inside the regex_t that it is given as const. Siblings would conflict in it,
// and it cannot be left out of the merge, since a child may also free or recompile it. So a child matches with a copy
// of its own, compiled from the pattern, which regcomp keeps for that. See journal/library-bookkeeping.md.
#pragma once

namespace tine::guest {

// At the end of a child, or its parent would get them.
void FreeRegexCopies();

}  // namespace tine::guest
