# Installs the executable and its files, and describes the Debian package that CPack builds.
include(GNUInstallDirs)

add_custom_command(
  OUTPUT flowring.1.gz flowring.bash changelog.gz
  COMMAND flowring reference man-page > flowring.1
  COMMAND gzip --best --force --no-name flowring.1
  COMMAND flowring reference bash-completion > flowring.bash
  COMMAND gzip --best --no-name < ${PROJECT_SOURCE_DIR}/packaging/debian/changelog > changelog.gz
  DEPENDS flowring packaging/debian/changelog)
add_custom_target(installed_files ALL DEPENDS flowring flowring_shared flowring.1.gz flowring.bash)

install(TARGETS flowring)
install(FILES ${PROJECT_BINARY_DIR}/flowring.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES ${PROJECT_BINARY_DIR}/flowring.bash RENAME flowring
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(DIRECTORY docs examples DESTINATION ${CMAKE_INSTALL_DATADIR}/flowring)
install(FILES CHANGELOG.md README.md DESTINATION ${CMAKE_INSTALL_DATADIR}/flowring)
install(FILES tests/README.md DESTINATION ${CMAKE_INSTALL_DATADIR}/flowring/tests)

# These name /usr/bin/flowring, so only the package has them.
set(system_files COMPONENT system EXCLUDE_FROM_ALL)
file(READ packaging/systemd/common.conf common_directives)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS packaging/systemd/common.conf)
configure_file(packaging/systemd/flowring.service.in systemd/flowring.service @ONLY)
configure_file(packaging/systemd/bridge.service.in systemd/flowring-bridge@.service @ONLY)
configure_file(packaging/systemd/export.service.in systemd/flowring-export@.service @ONLY)
set(daemon_commands controller service-card interface-card)
set(unit_names controller service-card@ interface-card@)
foreach(daemon_command unit_name IN ZIP_LISTS daemon_commands unit_names)
  string(REPLACE @ -%i config_name ${unit_name})
  configure_file(packaging/systemd/daemon.service.in systemd/flowring-${unit_name}.service @ONLY)
endforeach()
install(DIRECTORY ${PROJECT_BINARY_DIR}/systemd/ DESTINATION /lib/systemd/system ${system_files})
install(FILES packaging/debian/default RENAME flowring DESTINATION /etc/default ${system_files})
install(DIRECTORY DESTINATION /etc/flowring ${system_files})
install(FILES packaging/debian/copyright ${PROJECT_BINARY_DIR}/changelog.gz TYPE DOC ${system_files})

set(CPACK_GENERATOR DEB)
set(CPACK_INSTALL_CMAKE_PROJECTS "${PROJECT_BINARY_DIR};flowring;ALL;/"
                                 "${PROJECT_BINARY_DIR};flowring;system;/")
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "Flowring developers <flowring@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "scale-out firewall connection table")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Flowring divides a stateful firewall's replicated connection records among
processes on one or many hosts. This package has the command, the daemons and
the client library with its headers.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
# DPDK YY.11 names its packages after the ABI version YY + 1.
string(REGEX MATCH "^[0-9]+" dpdk_year ${DPDK_VERSION})
math(EXPR dpdk_abi_version "${dpdk_year} + 1")
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, librte-mempool-stack${dpdk_abi_version}, netbase")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS librte-meta-net)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "bash-completion, etcd-server, prometheus")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA conffiles postinst postrm prerm shlibs triggers)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${PROJECT_SOURCE_DIR}/packaging/debian/)
include(CPack)
