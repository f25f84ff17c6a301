// The program of a job whose tests are all commands. Its root forks them before this would start.
int main() { return 1; }
