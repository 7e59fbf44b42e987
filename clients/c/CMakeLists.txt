cmake_minimum_required(VERSION 3.16)
project(tso VERSION 0.4.0 DESCRIPTION "Client of the tso timestamp oracle" LANGUAGES C)

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
find_package(Threads REQUIRED)

if(CMAKE_SOURCE_DIR STREQUAL PROJECT_SOURCE_DIR AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE RelWithDebInfo)
endif()

add_library(tso src/client.c src/message.c)
add_library(tso::tso ALIAS tso)
target_compile_features(tso PRIVATE c_std_11)
target_include_directories(tso PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(tso PUBLIC Threads::Threads)
set_target_properties(tso PROPERTIES
  C_VISIBILITY_PRESET hidden
  POSITION_INDEPENDENT_CODE ON
  VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR})

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/tso)
install(TARGETS tso EXPORT tso-targets)
install(FILES include/tso.h include/tso.hpp TYPE INCLUDE)
install(EXPORT tso-targets NAMESPACE tso:: DESTINATION ${package_dir})
write_basic_package_version_file(tso-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES tso-config.cmake ${PROJECT_BINARY_DIR}/tso-config-version.cmake DESTINATION ${package_dir})

# The paths in tso.pc are relative to it, so that `cmake --install --prefix` works.
file(RELATIVE_PATH pc_to_include ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(tso.pc.in tso.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/tso.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
