file(SHA256 ${PASS} digest)
file(WRITE pass_digest.cc "namespace tine { extern const char kPassDigest[] = \"${digest}\"; }\n")
