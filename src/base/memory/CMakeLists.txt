tine_library(memory SOURCES account.cc budget.cc ledger.cc stake.cc LINKS tine_base)

# A program that links this has its heap counted. A sanitizer has an operator new of its own.
add_library(tine_counted_heap INTERFACE)
if(NOT TINE_SANITIZE)
  target_sources(tine_counted_heap INTERFACE ${CMAKE_CURRENT_SOURCE_DIR}/counted_heap.cc)
  tine_test(memory SOURCES budget_test.cc LINKS tine_counted_heap)
endif()
