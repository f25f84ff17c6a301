// A system task for Icarus, which asks a thread for its answer.
#include <pthread.h>
#include <vpi_user.h>

static void* Answer(void* to) {
  *(int*)to = 42;
  return NULL;
}

static PLI_INT32 Hello(PLI_BYTE8* unused) {
  int answer = 0;
  pthread_t thread;
  pthread_create(&thread, NULL, Answer, &answer);
  pthread_join(thread, NULL);
  vpi_printf("the answer is %d\n", answer);
  return 0;
}

static void Register(void) { vpi_register_systf(&(s_vpi_systf_data){vpiSysTask, 0, "$hello", Hello}); }
void (*vlog_startup_routines[])(void) = {Register, NULL};
